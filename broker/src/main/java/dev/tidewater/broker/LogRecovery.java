package dev.tidewater.broker;

import java.io.IOException;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.constant.ClassDesc;

/// Has a start fail if Kafka cannot read or write a file while it recovers a log, as on a full disk.
///
/// By itself Kafka takes that for damage, empties the segment and deletes the later ones (KAFKA-21629). Kafka 4.4.1 is
/// to correct that, which makes this class needless. See `journal/bugs/full-start.md`.
final class LogRecovery {
    private static final ClassDesc FAILURE = ClassDesc.of(IOException.class.getName());

    private LogRecovery() {}

    static void install() throws IOException, IllegalAccessException {
        KafkaPatch.install("LogLoader", new KafkaPatch("recoverLog", LogRecovery::catchesFailure, 1, _ -> {}));
    }

    private static boolean catchesFailure(CodeElement element) {
        return element instanceof ExceptionCatch handler
                && handler.catchType()
                        .filter(type -> type.asSymbol().equals(FAILURE))
                        .isPresent();
    }
}
