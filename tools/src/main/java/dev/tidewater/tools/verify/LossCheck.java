package dev.tidewater.tools.verify;

import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.Loss;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.job.StoredLogbook;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/// Compares the logs with the store's logbook. Logs that have gone back together agree with each other, so nothing
/// that is in Kafka can show it. It needs no coordinator.
final class LossCheck {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private LossCheck() {}

    /// One finding for each loss that is on record, accepted or not, and for each that nobody has noticed yet.
    static List<Finding> run(Cluster cluster) throws IOException {
        List<Finding> changes = changedTopics(cluster);
        if (!changes.isEmpty()) {
            return changes;
        }
        Logbook logbook;
        try (CheckpointStore store = cluster.openStore()) {
            logbook = new Logbook(new StoredLogbook(store).readNow());
        }
        try (KafkaLog log = KafkaLog.open(cluster.kafka())) {
            Map<Sighting, CompletableFuture<Boolean>> areLost = new LinkedHashMap<>();
            logbook.expected().forEach(seen -> areLost.put(seen, log.landmarks().isLost(seen)));
            log.await(
                    "the records that the store names",
                    PATIENCE,
                    () -> areLost.values().stream().allMatch(CompletableFuture::isDone));
            areLost.forEach((seen, isLost) -> {
                // A topic that has been deleted or made again fails as a changed one.
                if (!isLost.isCompletedExceptionally() && isLost.resultNow()) {
                    logbook.add(new Logbook.Found(logbook.acceptances(), System.currentTimeMillis(), seen));
                }
            });
        }
        return logbook.losses().stream().map(LossCheck::finding).toList();
    }

    /// The comparison reads only the partitions that the job was created with, whatever topics now have their names.
    private static List<Finding> changedTopics(Cluster cluster) {
        List<Finding> changes = new ArrayList<>();
        try (Topics topics = Topics.open(cluster.kafka())) {
            for (String topic : cluster.job().topics().keySet()) {
                try {
                    topics.identify(topic);
                } catch (LogGapException e) {
                    changes.add(new Finding(Finding.Kind.LOST, 0, topic, String.valueOf(e.getMessage())));
                }
            }
        }
        return changes;
    }

    private static Finding finding(Loss loss) {
        Long acceptedMs = loss.acceptedMs();
        return new Finding(
                Finding.Kind.GONE_BACK,
                loss.foundMs(),
                loss.topic() + "-" + loss.partition(),
                "offset %d had been read or acknowledged, and is lost; %s"
                        .formatted(
                                loss.offset(),
                                acceptedMs == null
                                        ? "see `tidewater accept-loss`"
                                        : "that was accepted at " + Instant.ofEpochMilli(acceptedMs)));
    }
}
