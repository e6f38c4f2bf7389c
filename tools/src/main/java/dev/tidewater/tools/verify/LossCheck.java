package dev.tidewater.tools.verify;

import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.Outcome;
import dev.tidewater.core.logbook.OutputCount;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Topic;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.job.CommandClock;
import dev.tidewater.node.job.CompactionLags;
import dev.tidewater.node.job.StoredLogbook;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Compares the logs with the store's logbook. Logs that have gone back together agree with each other, so nothing
/// that is in Kafka can show it. It needs no coordinator.
///
/// @param findings one for each loss that has not been accepted, even if nobody has noticed it yet
/// @param undone see [Scope#undone]
/// @param stoppedMs see [Scope#stoppedMs]
record LossCheck(
        List<Finding> findings,
        List<Logbook.Accepted> accepted,
        Set<Integer> undone,
        long stoppedMs,
        Compaction compaction) {
    private static final Logger LOG = LoggerFactory.getLogger(LossCheck.class);
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    static LossCheck run(Cluster cluster) throws IOException {
        List<Finding> changes = changedTopics(cluster);
        if (!changes.isEmpty()) {
            return new LossCheck(changes, List.of(), Set.of(), Long.MAX_VALUE, Compaction.ANYWHERE);
        }
        List<Logbook.Entry> entries;
        try (CheckpointStore store = cluster.openStore()) {
            entries = new StoredLogbook(store).readNow();
        }
        Logbook logbook = new Logbook(entries);
        KafkaConfig connection;
        try (Topics topics = Topics.open(cluster.kafka())) {
            connection = CompactionLags.connectionOf(cluster, topics);
        }
        try (KafkaLog log = KafkaLog.open(connection)) {
            if (cluster.layout().topics().stream().anyMatch(Topic::isCompactedSink)) {
                learnTheTime(log, cluster);
            }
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
        Logbook.Stopped stop = logbook.stopped();
        List<Finding> open = logbook.open().stream().map(LossCheck::finding).toList();
        return new LossCheck(
                open.isEmpty() && !isToStop(logbook) ? grownSources(cluster) : open,
                logbook.accepted(),
                logbook.undoneCounts().stream().map(OutputCount::incarnation).collect(Collectors.toSet()),
                stop == null ? Long.MAX_VALUE : stop.timeMs(),
                Compaction.of(connection.compactable(), entries));
    }

    /// Why no run over the logs gives the job's right output, if that is so.
    Optional<String> whyNoReference() {
        return accepted.stream()
                .flatMap(each -> Stream.ofNullable(obstacleIn(each)))
                .findFirst();
    }

    private static @Nullable String obstacleIn(Logbook.Accepted accepted) {
        List<Sighting> losses =
                accepted.losses().stream().map(Logbook.Found::lost).toList();
        String where = losses.stream().map(lost -> lost.partition().toString()).collect(Collectors.joining(", "));
        Instant when = Instant.ofEpochMilli(accepted.wallMs());
        Outcome outcome = accepted.outcome();
        if (outcome == null && losses.stream().allMatch(Sighting::expired)) {
            return "output in %s had expired by %s, so it cannot be compared".formatted(where, when);
        }
        if (outcome == null || outcome.pointMs() == null) {
            return ("the job kept its state when the loss in %s was accepted at %s. That state may rest on input which"
                            + " Kafka no longer has, so no run over the logs can say what its output should be")
                    .formatted(where, when);
        }
        return null;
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

    /// Whether the job has stopped at a final savepoint, or goes no further than a source's added partitions allow.
    private static boolean isToStop(Logbook logbook) {
        return logbook.stopped() != null
                || logbook.accepted().stream()
                        .flatMap(each -> Stream.ofNullable(each.outcome()))
                        .anyMatch(outcome -> outcome.stopMs() != null);
    }

    /// The leader takes some seconds to enter these in the logbook, and there may be no leader.
    private static List<Finding> grownSources(Cluster cluster) {
        Layout layout = cluster.layout();
        try (Topics topics = Topics.open(cluster.kafka())) {
            return layout.stages().stream()
                    .filter(stage -> layout.goesByStamps(stage)
                            && topics.identify(stage.topic()).partitions() > stage.partitions())
                    .map(stage -> new Finding(
                            Finding.Kind.LOST,
                            0,
                            stage.topic(),
                            Sighting.added(new Partition(stage.topic(), stage.partitions()))
                                    .lossText()))
                    .toList();
        }
    }

    private static Finding finding(Logbook.Found found) {
        return new Finding(
                Finding.Kind.GONE_BACK,
                found.wallMs(),
                found.lost().partition().toString(),
                "offset %d had been read or acknowledged, and is lost; see `tidewater accept-loss`"
                        .formatted(found.lost().landmark().offset()));
    }

    /// Only the brokers' time tells whether Kafka may have compacted a missing batch.
    private static void learnTheTime(KafkaLog log, Cluster cluster) {
        try (Topics topics = Topics.open(cluster.kafka())) {
            CommandClock.teach(log, topics, cluster.job().name());
        } catch (KafkaException e) {
            LOG.warn("No broker has told the time, so any hole in a compacted sink passes: {}", e.toString());
        }
    }
}
