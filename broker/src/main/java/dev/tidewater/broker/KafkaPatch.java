package dev.tidewater.broker;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.invoke.MethodHandles;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.storage.internals.log.LogConfig;

/// Replaces a few instructions of a class in the package of Kafka's logs.
///
/// @param methods how the names of the methods to change begin
/// @param places how many instructions must match, so that another version of Kafka is not changed unread
record KafkaPatch(String methods, Predicate<CodeElement> match, int places, Consumer<CodeBuilder> replacement) {
    /// It comes before any use of the class in this process, and only once for each class.
    static void install(String className, KafkaPatch... patches) throws IOException, IllegalAccessException {
        try (InputStream in = requireNonNull(LogConfig.class.getResourceAsStream(className + ".class"))) {
            byte[] bytes = in.readAllBytes();
            for (KafkaPatch patch : patches) {
                bytes = patch.apply(className, bytes);
            }
            MethodHandles.privateLookupIn(LogConfig.class, MethodHandles.lookup())
                    .defineClass(bytes);
        }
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
