package dev.tidewater.broker;

import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_short;

import java.io.IOException;
import java.lang.classfile.instruction.ThrowInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.storage.internals.log.ProducerStateEntry;
import org.apache.kafka.storage.internals.log.RecordValidationException;

/// Has Kafka answer a batch that is out of sequence with "not the leader".
///
/// A broker that has been deposed, and does not know it, lacks the batches that its successor took. If it says "out of
/// order", Kafka's producer concludes that its batch is in no log, and sends it again under a new number. Every client
/// answers "not the leader" by sending the batch again as it is, so the true leader knows it for a repeat.
/// See `journal/bugs/K2-7.md`.
///
/// A producer that comes back with the same batch, and no earlier one, has nothing left to fill the gap with, and
/// librdkafka's waits until it is told so. A transactional one is told at once, since it aborts rather than renumbers.
/// Any other is told once this broker is known to have led since, for then no log can have the batch.
public final class SequenceGaps {
    private static final ClassDesc THROWN = ClassDesc.of(RuntimeException.class.getName());
    private static final ClassDesc APPEND = KafkaPatch.type("ProducerAppendInfo");
    private static final ClassDesc PARTITION = ClassDesc.of(TopicPartition.class.getName());
    private static final ClassDesc LOGGED = KafkaPatch.type("ProducerStateEntry");

    private SequenceGaps() {}

    static void install() throws IOException, IllegalAccessException {
        KafkaPatch.install(
                APPEND.displayName(),
                new KafkaPatch(
                        "checkSequence",
                        ThrowInstruction.class::isInstance,
                        4,
                        code -> code.aload(0)
                                .getfield(APPEND, "topicPartition", PARTITION)
                                .aload(0)
                                .getfield(APPEND, "currentEntry", LOGGED)
                                .dup()
                                .invokevirtual(LOGGED, "lastSeq", MethodTypeDesc.of(CD_int))
                                .iload(1)
                                .iload(2)
                                .invokestatic(
                                        ClassDesc.of(SequenceGaps.class.getName()),
                                        "answer",
                                        MethodTypeDesc.of(THROWN, THROWN, PARTITION, LOGGED, CD_int, CD_short, CD_int))
                                .athrow()));
    }

    /// Kafka throws this in place of `gap`. The wrapper has it send the message along, by whose first word Tidewater's
    /// own writer knows the true reason.
    ///
    /// @param logged what the log has of the producer
    public static RuntimeException answer(
            RuntimeException gap,
            TopicPartition partition,
            ProducerStateEntry logged,
            int lastSequence,
            short epoch,
            int sequence) {
        // A batch from before the log's last one may be in the log, which remembers only five.
        boolean isAhead = epoch > logged.producerEpoch() || UnloggedBatches.isLater(sequence, lastSequence);
        if (UnloggedBatches.repeats(logged.producerId(), partition, epoch, sequence)
                .anyMatch(
                        repeat -> repeat.isTransactional() || (isAhead && Leadership.hasLedSince(repeat, partition)))) {
            return gap;
        }
        return new RecordValidationException(
                new NotLeaderOrFollowerException(Errors.forException(gap).name() + ": " + gap.getMessage()), List.of());
    }
}
