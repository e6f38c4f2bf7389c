package dev.tidewater.broker;

import static java.lang.constant.ConstantDescs.CD_void;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.storage.internals.log.LogConfig;

/// Replaces a few instructions of one of Kafka's classes, by default in the package of its logs.
///
/// @param methods how the names of the methods to change begin
/// @param places how many instructions must match, so that another version of Kafka is not changed unread
record KafkaPatch(String methods, Predicate<CodeElement> match, int places, Consumer<CodeBuilder> replacement) {
    /// It comes before any use of the class in this process, and only once for each class.
    static void install(String className, KafkaPatch... patches) throws IOException, IllegalAccessException {
        install(LogConfig.class, className, patches);
    }

    /// The same for a class in the package of `neighbour`.
    static void install(Class<?> neighbour, String className, KafkaPatch... patches)
            throws IOException, IllegalAccessException {
        try (InputStream in = requireNonNull(neighbour.getResourceAsStream(className + ".class"))) {
            byte[] bytes = in.readAllBytes();
            for (KafkaPatch patch : patches) {
                bytes = patch.apply(className, bytes);
            }
            MethodHandles.privateLookupIn(neighbour, MethodHandles.lookup()).defineClass(bytes);
        }
    }

    /// Names a class of that package without loading it.
    static ClassDesc type(String className) {
        return ClassDesc.of(LogConfig.class.getPackageName(), className);
    }

    /// Has a method that returns nothing end by passing its object, a `patched`, to `owner`'s static `hook`.
    static KafkaPatch atEnd(String method, ClassDesc patched, ClassDesc owner, String hook) {
        return new KafkaPatch(
                method,
                ReturnInstruction.class::isInstance,
                1,
                code -> code.aload(0)
                        .invokestatic(owner, hook, MethodTypeDesc.of(CD_void, patched))
                        .return_());
    }

    static Predicate<CodeElement> calls(ClassDesc owner, String method) {
        return element -> element instanceof InvokeInstruction call
                && call.owner().asSymbol().equals(owner)
                && call.name().equalsString(method);
    }

    private byte[] apply(String className, byte[] bytes) {
        AtomicInteger found = new AtomicInteger();
        CodeTransform replace = (code, element) -> {
            if (match.test(element)) {
                found.incrementAndGet();
                replacement.accept(code);
            } else {
                code.with(element);
            }
        };
        byte[] changed = ClassFile.of()
                .transformClass(
                        ClassFile.of().parse(bytes),
                        ClassTransform.transformingMethodBodies(
                                method -> method.methodName().stringValue().startsWith(methods), replace));
        if (found.get() != places) {
            throw new IllegalStateException(
                    "This version of Kafka has %s places to change in %s, not %d.".formatted(found, className, places));
        }
        return changed;
    }
}
