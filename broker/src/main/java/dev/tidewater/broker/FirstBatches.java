package dev.tidewater.broker;

import static java.lang.constant.ConstantDescs.CD_void;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.storage.internals.log.AppendOrigin;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/// Keeps a producer's later batch from passing its first, which this broker has refused (KAFKA-15591).
///
/// A log lets a producer that it does not know begin at any sequence, since it may have forgotten it. If the broker
/// becomes ready between two requests, it takes the second, and librdkafka then confirms the first too. So each batch
/// is noted as it arrives, whatever may refuse it afterwards, and an unknown producer must begin with the earliest that
/// is noted. The first batch may also have gone to another broker. So one that does not begin at 0 is taken only when
/// it
/// comes again, by when a client has usually gone back to its first. See `journal/bugs/lanes-1.md`.
public final class FirstBatches {
    private static final ClassDesc SELF = ClassDesc.of(FirstBatches.class.getName());
    /// A refused batch may be logged elsewhere, and never come again. Its note need only outlast the requests that were
    /// sent before the refusal was known.
    private static final long KEPT_NS = Duration.ofMinutes(10).toNanos();

    /// For `UnifiedLog`. It passes the log, and that method's records and their origin.
    static final KafkaPatch AT_APPENDING = new KafkaPatch(
            "analyzeAndValidateProducerState",
            ReturnInstruction.class::isInstance,
            2,
            code -> code.aload(0)
                    .aload(2)
                    .aload(3)
                    .invokestatic(
                            SELF,
                            "beforeAppend",
                            MethodTypeDesc.of(
                                    CD_void,
                                    KafkaPatch.type("UnifiedLog"),
                                    ClassDesc.of(MemoryRecords.class.getName()),
                                    KafkaPatch.type("AppendOrigin")))
                    .areturn());

    /// A request has either the topic's id and an empty name, or its name and the zero id.
    private record Sender(long producer, Uuid topicId, String topic, int partition) {
        boolean mayBe(long producerId, TopicPartition name) {
            return producer == producerId
                    && partition == name.partition()
                    && (topic.isEmpty() || topic.equals(name.topic()));
        }
    }

    /// A batch has come again, with no earlier one before it.
    ///
    /// @param topicId zero if the request gave the topic's name
    /// @param sinceNs when it first did
    record Repeat(Uuid topicId, boolean isTransactional, long sinceNs) {}

    private record Note(
            short epoch,
            int sequence,
            long arrivedNs,
            @Nullable Repeat repeat) {
        boolean isOf(short producerEpoch, int baseSequence) {
            return epoch == producerEpoch && sequence == baseSequence;
        }

        boolean precedes(RecordBatch batch) {
            return epoch == batch.producerEpoch() && isLater(batch.baseSequence(), sequence);
        }
    }

    /// Each sender's earliest batch that has arrived since the log last took one.
    private static final Map<Sender, Note> UNLOGGED = new ConcurrentHashMap<>();

    private static volatile long sweptNs = System.nanoTime();

    private FirstBatches() {}

    static void install() throws IOException, IllegalAccessException {
        ClassDesc request = ClassDesc.of(RequestHeader.class.getPackageName(), "ProduceRequest");
        KafkaPatch.install(
                RequestHeader.class,
                request.displayName(),
                new KafkaPatch(
                        "parse",
                        ReturnInstruction.class::isInstance,
                        1,
                        code -> code.dup()
                                .invokestatic(SELF, "onArrival", MethodTypeDesc.of(CD_void, request))
                                .areturn()));
    }

    /// Kafka calls it for each request, in the order of its connection.
    public static void onArrival(ProduceRequest request) {
        long nowNs = System.nanoTime();
        if (nowNs - sweptNs > KEPT_NS / 10) {
            sweptNs = nowNs;
            UNLOGGED.values().removeIf(note -> nowNs - note.arrivedNs() > KEPT_NS);
        }
        for (var topic : request.data().topicData()) {
            for (var partition : topic.partitionData()) {
                RecordBatch batch = partition.records() instanceof MemoryRecords records ? first(records) : null;
                if (batch != null && batch.hasProducerId()) {
                    UNLOGGED.compute(
                            new Sender(batch.producerId(), topic.topicId(), topic.name(), partition.index()),
                            (sender, noted) -> earliest(sender, noted, batch, nowNs));
                }
            }
        }
    }

    private static Note earliest(Sender sender, @Nullable Note noted, RecordBatch batch, long nowNs) {
        if (noted != null && (noted.epoch() > batch.producerEpoch() || noted.precedes(batch))) {
            return noted;
        }
        if (noted != null && noted.epoch() < batch.producerEpoch()) {
            // The batches that waited have been numbered from 0, and a later one may arrive before them.
            return new Note(batch.producerEpoch(), 0, nowNs, null);
        }
        Repeat repeat = null;
        if (noted != null && noted.isOf(batch.producerEpoch(), batch.baseSequence())) {
            repeat = requireNonNullElse(noted.repeat(), new Repeat(sender.topicId(), batch.isTransactional(), nowNs));
        }
        return new Note(batch.producerEpoch(), batch.baseSequence(), nowNs, repeat);
    }

    /// The repeats of such a batch. One that names its topic by id may be for another topic.
    static Stream<Repeat> repeats(long producer, TopicPartition name, short epoch, int sequence) {
        return UNLOGGED.entrySet().stream()
                .filter(each ->
                        each.getKey().mayBe(producer, name) && each.getValue().isOf(epoch, sequence))
                .flatMap(each -> Stream.ofNullable(each.getValue().repeat()));
    }

    /// Sequences have 31 bits, and wrap.
    static boolean isLater(int sequence, int than) {
        return ((sequence - than) << 1) > 0;
    }

    private static @Nullable RecordBatch first(MemoryRecords records) {
        try {
            return records.firstBatch();
        } catch (CorruptRecordException _) {
            return null; // Kafka finds that too, and tells the producer.
        }
    }

    /// Kafka calls it under the log's lock, once a leader's or a follower's batches have passed its own checks.
    /// A marker ends a note too, since no batch of its transaction will come again.
    public static void beforeAppend(UnifiedLog log, MemoryRecords records, AppendOrigin origin) {
        int partition = log.topicPartition().partition();
        Uuid topicId = log.topicId().orElse(Uuid.ZERO_UUID);
        for (RecordBatch batch : records.batches()) {
            if (batch.hasProducerId()) {
                long producer = batch.producerId();
                boolean isUnchecked = origin == AppendOrigin.CLIENT
                        && log.producerStateManager().lastEntry(producer).isEmpty();
                settle(new Sender(producer, topicId, "", partition), batch, isUnchecked);
                settle(
                        new Sender(
                                producer, Uuid.ZERO_UUID, log.topicPartition().topic(), partition),
                        batch,
                        isUnchecked);
            }
        }
    }

    private static void settle(Sender sender, RecordBatch batch, boolean isUnchecked) {
        UNLOGGED.computeIfPresent(sender, (_, noted) -> {
            if (isUnchecked && noted.precedes(batch)) {
                // The answer on which every client sends the batch again as it is. See SequenceGaps.
                throw new NotLeaderOrFollowerException("Producer %d must first send sequence %d again."
                        .formatted(sender.producer(), noted.sequence()));
            }
            if (isUnchecked && batch.baseSequence() != 0 && noted.repeat() == null) {
                throw new NotLeaderOrFollowerException(
                        "Producer %d must send its earliest batch again.".formatted(sender.producer()));
            }
            return null;
        });
    }
}
