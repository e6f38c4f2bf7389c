package dev.tidewater.broker;

import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_short;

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
///
/// A transactional producer that comes back with the same batch is told the truth. It aborts rather than renumbers,
/// and librdkafka's has no other way to get past a batch that was refused for good.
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
                        code -> code.aload(0)
                                .invokevirtual(
                                        KafkaPatch.type("ProducerAppendInfo"), "producerId", MethodTypeDesc.of(CD_long))
                                .iload(1)
                                .iload(2)
                                .invokestatic(
                                        ClassDesc.of(SequenceGaps.class.getName()),
                                        "answer",
                                        MethodTypeDesc.of(THROWN, THROWN, CD_long, CD_short, CD_int))
                                .athrow()));
    }

    /// Kafka throws this in place of `gap`. The wrapper has it send the message along, by whose first word Tidewater's
    /// own writer knows the true reason.
    public static RuntimeException answer(RuntimeException gap, long producer, short epoch, int sequence) {
        if (FirstBatches.isRepeatInTransaction(producer, epoch, sequence)) {
            return gap;
        }
        return new RecordValidationException(
                new NotLeaderOrFollowerException(Errors.forException(gap).name() + ": " + gap.getMessage()), List.of());
    }
}
