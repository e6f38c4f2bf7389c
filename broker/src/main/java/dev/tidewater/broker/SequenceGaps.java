package dev.tidewater.broker;

import java.io.IOException;
import java.lang.classfile.instruction.ThrowInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.storage.internals.log.RecordValidationException;

/// Has Kafka answer a batch that is out of sequence with "not the leader".
///
/// A broker that has been deposed, and does not know it, lacks the batches that its successor took. If it says "out of
/// order", Kafka's producer concludes that its batch is in no log, and sends it again under a new number. Every client
/// answers "not the leader" by sending the batch again as it is, so the true leader knows it for a repeat.
/// See `journal/bugs/K2-7.md`.
public final class SequenceGaps {
    private static final ClassDesc THROWN = ClassDesc.of(RuntimeException.class.getName());

    private SequenceGaps() {}

    static void install() throws IOException, IllegalAccessException {
        KafkaPatch.install(
                "ProducerAppendInfo",
                new KafkaPatch(
                        "checkSequence",
                        ThrowInstruction.class::isInstance,
                        4,
                        code -> code.invokestatic(
                                        ClassDesc.of(SequenceGaps.class.getName()),
                                        "retriable",
                                        MethodTypeDesc.of(THROWN, THROWN))
                                .athrow()));
    }

    /// Kafka throws this in place of `gap`. The wrapper has it send the message along, by whose first word Tidewater's
    /// own writer knows the true reason.
    public static RuntimeException retriable(RuntimeException gap) {
        return new RecordValidationException(
                new NotLeaderOrFollowerException(Errors.forException(gap).name() + ": " + gap.getMessage()), List.of());
    }
}
