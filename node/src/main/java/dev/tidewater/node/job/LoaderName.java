package dev.tidewater.node.job;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;

/// Fixes what the JVM calls a job's class loader in messages, such as that of a failed cast. It would add an identity
/// hash, and a job that sends or stores such a message would then differ in each process.
final class LoaderName {
    private static final MethodHandle SET_NAME = setter();

    private LoaderName() {}

    /// Call it before the loader has any class, which is when the JVM reads the name.
    static void fix(ClassLoader loader) {
        try {
            SET_NAME.invokeExact(loader, "'job'");
        } catch (Throwable e) {
            throw new LinkageError("cannot name a job's class loader", e);
        }
    }

    /// Reflection hides a loader's fields, so this takes the JDK's own lookup.
    private static MethodHandle setter() {
        try {
            Object unsafe = FixedOrder.unsafe();
            Class<?> type = unsafe.getClass();
            Field trusted = MethodHandles.Lookup.class.getDeclaredField("IMPL_LOOKUP");
            var lookup = (MethodHandles.Lookup) type.getMethod("getObject", Object.class, long.class)
                    .invoke(
                            unsafe,
                            type.getMethod("staticFieldBase", Field.class).invoke(unsafe, trusted),
                            type.getMethod("staticFieldOffset", Field.class).invoke(unsafe, trusted));
            return lookup.findSetter(ClassLoader.class, "nameAndId", String.class);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this Java keeps a class loader's name elsewhere", e);
        }
    }
}
