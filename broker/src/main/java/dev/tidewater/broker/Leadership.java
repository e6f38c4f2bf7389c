package dev.tidewater.broker;

import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/// How sure this broker can be that a producer has no batch with another leader. It is asked when Kafka has just
/// checked that this broker leads, by all that it knows.
public final class Leadership {
    /// Longer than librdkafka waits for a former leader's answer, which is 60 s. Shorter than the 120 s for which
    /// Java's
    /// producer tries a batch.
    private static final Duration HANDOVER = Duration.ofSeconds(75);

    /// For `UnifiedLog`. Kafka calls that method when the broker begins to lead under a new epoch.
    static final KafkaPatch AT_LEADING = new KafkaPatch(
            "assignEpochStartOffset",
            ReturnInstruction.class::isInstance,
            1,
            code -> code.aload(0)
                    .iload(1)
                    .invokestatic(
                            ClassDesc.of(Leadership.class.getName()),
                            "onLeading",
                            MethodTypeDesc.of(CD_void, KafkaPatch.type("UnifiedLog"), CD_int))
                    .return_());

    private record Sources(Disk disk, Freshness freshness) {}

    private static final Map<UnifiedLog, Long> TAKEN_OVER_NS = Collections.synchronizedMap(new WeakHashMap<>());

    private static volatile @Nullable Sources sources;

    private Leadership() {}

    /// It comes before Kafka starts.
    static void consult(Disk disk, Freshness freshness) {
        sources = new Sources(disk, freshness);
    }

    public static void onLeading(UnifiedLog log, int leaderEpoch) {
        if (leaderEpoch > 0) {
            TAKEN_OVER_NS.put(log, System.nanoTime());
        }
    }

    /// Whether no change of leader seems to be recent. It goes by time, so it only chooses between safe answers.
    static boolean isSettled(UnifiedLog log) {
        Sources known = sources;
        Long takenOverNs = TAKEN_OVER_NS.get(log);
        return known != null
                && known.freshness().isInTouch()
                && (takenOverNs == null || known.freshness().nowNs() - takenOverNs > HANDOVER.toNanos());
    }

    /// Whether it is proven that this broker has led at some moment since the repeat.
    static boolean hasLedSince(UnloggedBatches.Repeat repeat, TopicPartition name) {
        Sources known = sources;
        return known != null
                && known.freshness().isAfter(repeat.sinceNs())
                && (repeat.topicId().equals(Uuid.ZERO_UUID)
                        || known.disk()
                                .holds(new Partition(
                                        name.topic(), repeat.topicId().toString(), name.partition(), List.of())));
    }
}
