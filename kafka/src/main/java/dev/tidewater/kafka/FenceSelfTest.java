package dev.tidewater.kafka;

import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Topic;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.RetriableException;

/// Fences a real writer on a scratch topic, and sees that it can no longer append. The fence goes beyond the
/// documented use of Kafka's requests, and exactly-once output rests on it, so it is tried on each cluster.
public final class FenceSelfTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private FenceSelfTest() {}

    /// The scratch topic of a job.
    public static String topic(String job) {
        return job + ".fence-test";
    }

    /// For a new job: the first way of fencing that works.
    ///
    /// @throws KafkaException if none does
    public static Fencing choose(KafkaConfig config, String job) {
        try {
            run(config.withFencing(Fencing.MARKER), job);
            return Fencing.MARKER;
        } catch (RetriableException | InvalidConfigurationException sameEitherWay) {
            throw sameEitherWay;
        } catch (KafkaException first) {
            try {
                run(config.withFencing(Fencing.TRANSACTION), job);
                return Fencing.TRANSACTION;
            } catch (KafkaException second) {
                throw new KafkaException(
                        ("Tidewater cannot fence writers on this cluster. It needs Read and Write on %s, and"
                                        + " either Alter on the cluster or Write on"
                                        + " transactional ids that start with '%s'. With a marker: %s. With a transaction: %s")
                                .formatted(
                                        topic(job),
                                        config.transactionalIdPrefix(),
                                        first.getMessage(),
                                        second.getMessage()),
                        second);
            }
        }
    }

    /// The part that needs no topic, for a worker's start.
    ///
    /// @throws InvalidConfigurationException if a broker may forget a fence too soon
    public static void checkMemory(KafkaConfig config) {
        try (KafkaLog log = KafkaLog.open(config.withFencing(Fencing.MARKER))) {
            log.checkFenceMemory(TIMEOUT);
        }
    }

    /// Tries the configured way.
    ///
    /// @throws KafkaException if it does not work
    public static void run(KafkaConfig config, String job) {
        Partition partition = new Partition(topic(job), 0);
        try (Topics topics = Topics.open(config)) {
            new TopicSetup(topics)
                    .create(List.of(new Topic(partition.topic(), 1, Topic.Use.PULSE)), Durability.REPLICATED);
        }
        try (KafkaLog writer = KafkaLog.open(config);
                KafkaLog fencer = KafkaLog.open(config)) {
            fencer.checkFenceMemory(TIMEOUT);
            if (!append(writer, partition)) {
                throw new KafkaException("the fence self-test could not append: " + writer.failure());
            }
            CompletableFuture<Long> fence = fencer.fence(partition, writer.producerId());
            fencer.await("a fence on " + partition, TIMEOUT, fence::isDone);
            if (fence.isCompletedExceptionally()) {
                throw new KafkaException(fence.exceptionNow().getMessage(), fence.exceptionNow());
            }
            if (append(writer, partition)) {
                throw new KafkaException("this cluster accepted a record from a fenced writer on " + partition);
            }
        }
    }

    private static boolean append(KafkaLog log, Partition partition) {
        Appender appender = log.appender(partition);
        appender.append(new Slice(), new Slice());
        log.await("an append to " + partition, TIMEOUT, () -> appender.backlogBytes() == 0 || log.failure() != null);
        return appender.acknowledged() == appender.appended();
    }
}
