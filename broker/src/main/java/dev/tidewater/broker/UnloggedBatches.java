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
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/// Notes each producer's earliest batch that has come since a log last took one, and whether it has come again. A batch
/// is noted as it arrives, whatever may refuse it afterwards. [FirstBatches] and [SequenceGaps] go by these notes.
public final class UnloggedBatches {
    private static final ClassDesc SELF = ClassDesc.of(UnloggedBatches.class.getName());
    /// A refused batch may be logged elsewhere, and never come again. Its note need only outlast the requests that were
    /// sent before the refusal was known.
    private static final long KEPT_NS = Duration.ofMinutes(10).toNanos();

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

    private UnloggedBatches() {}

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

    /// Whether an earlier batch of the same producer has come, and is not logged.
    static boolean hasEarlier(UnifiedLog log, RecordBatch batch) {
        return Stream.of(byId(log, batch), byName(log, batch))
                .map(UNLOGGED::get)
                .anyMatch(noted -> noted != null && noted.precedes(batch));
    }

    /// A marker ends a note too, since no batch of its transaction will come again.
    static void onLogged(UnifiedLog log, RecordBatch batch) {
        UNLOGGED.remove(byId(log, batch));
        UNLOGGED.remove(byName(log, batch));
    }

    private static Sender byId(UnifiedLog log, RecordBatch batch) {
        return new Sender(
                batch.producerId(),
                log.topicId().orElse(Uuid.ZERO_UUID),
                "",
                log.topicPartition().partition());
    }

    private static Sender byName(UnifiedLog log, RecordBatch batch) {
        TopicPartition name = log.topicPartition();
        return new Sender(batch.producerId(), Uuid.ZERO_UUID, name.topic(), name.partition());
    }
}
