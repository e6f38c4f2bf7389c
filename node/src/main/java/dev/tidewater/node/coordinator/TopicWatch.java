package dev.tidewater.node.coordinator;

import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.model.Topic;
import dev.tidewater.kafka.SinkLabels;
import dev.tidewater.kafka.TopicIdentity;
import dev.tidewater.kafka.TopicSetup;
import dev.tidewater.kafka.TopicState;
import dev.tidewater.kafka.TopicTrimmer;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.Waits;
import dev.tidewater.node.job.BridgeLimits;
import dev.tidewater.node.job.CompactionHold;
import dev.tidewater.node.job.SinkMarkers;
import dev.tidewater.node.job.SinkRetention;
import dev.tidewater.node.job.StoredAmendments;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Checks the settings of the job's topics while its coordinator leads, and takes the sinks' retention over from Kafka,
/// which would go by one broker's clock and delete output that a stopped job still has to count.
final class TopicWatch implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(TopicWatch.class);
    private static final Duration INTERVAL = Duration.ofSeconds(5);
    /// A new job's sinks are Kafka's to trim until the first check.
    private static final Duration UNTIL_LEADING = Duration.ofMillis(200);

    private final Cluster cluster;
    private final CoordinatorLoop loop;
    private final Topics topics;
    private final StoredAmendments stored;
    private final Map<String, Long> compactedToMs = new HashMap<>();
    private final Set<String> labelled = new HashSet<>();
    private boolean hasRaisedBridgeLimits;

    TopicWatch(Cluster cluster, CoordinatorLoop loop, Topics topics, StoredAmendments stored) {
        this.cluster = cluster;
        this.loop = loop;
        this.topics = topics;
        this.stored = stored;
    }

    @Override
    public void run() {
        if (cluster.job().spec().resizing() != null) {
            Waits.sleep(INTERVAL); // The sources may just be getting their partitions.
        }
        while (true) {
            Waits.sleep(UNTIL_LEADING);
            if (loop.leads()) {
                checkAll();
                Waits.sleep(INTERVAL);
            }
        }
    }

    private void checkAll() {
        try {
            List<String> problems = Stream.concat(
                            raiseBridgeLimits(),
                            cluster.layout().topics().stream().flatMap(this::check))
                    .distinct()
                    .toList();
            Map<String, Long> timesMs = Map.copyOf(compactedToMs);
            var _ = loop.view(leader -> {
                leader.onCompactedTo(timesMs);
                leader.setTopicProblems(problems);
                return problems;
            });
        } catch (RuntimeException e) {
            LOG.warn("The topics' settings are checked later: {}", e.toString());
        }
    }

    private Stream<String> raiseBridgeLimits() {
        try {
            hasRaisedBridgeLimits = hasRaisedBridgeLimits || new BridgeLimits(topics, cluster).raise();
            return Stream.empty();
        } catch (IOException e) {
            LOG.warn("The job's migration is compared with the store's later: {}", e.toString());
            return Stream.empty();
        } catch (KafkaException e) {
            return Stream.of(
                    "bridges wait at any record of more than %d bytes, since their limit could not be raised: %s"
                            .formatted(Topic.MAX_FORWARD_BYTES, e.getMessage()));
        }
    }

    private Stream<String> check(Topic topic) {
        TopicState state;
        try {
            // Writers report this too, but a halted lane has none.
            TopicIdentity known = cluster.job().topics().get(topic.name());
            if (known != null && !topics.isStill(topic.name(), known)) {
                return Stream.of("topic " + topic.name() + " was deleted, and the job uses no other with its name");
            }
            state = new TopicSetup(topics).inspect(topic, cluster.job().durability());
        } catch (TopicAuthorizationException _) {
            return Stream.of("the topics' settings are not being checked; give coordinators DescribeConfigs on them");
        }
        return Stream.concat(
                state.faults().isEmpty()
                        ? Stream.empty()
                        : Stream.of("the settings of topic %s have been changed: %s"
                                .formatted(topic.name(), String.join("; ", state.faults()))),
                topic.use() == Topic.Use.SINK ? protect(state) : Stream.empty());
    }

    /// Keeps Kafka from removing output that a takeover or a restore point needs.
    private Stream<String> protect(TopicState sink) {
        String name = sink.topic().name();
        label(name);
        if (sink.topic().isCompactedSink()) {
            return delayCompaction(name, sink.compactionLag());
        }
        return takeOver(sink);
    }

    /// The job may be from an earlier release, or its creator may have lacked the permission.
    private void label(String sink) {
        SinkLabels labels = new SinkLabels(topics, cluster.job().name());
        if (!labelled.contains(sink) && !labels.isAnothers(sink)) {
            labels.put(sink);
            SinkMarkers.putUnlessLabelled(
                    topics, cluster.job().name(), cluster.job().fencing(), sink);
        }
        labelled.add(sink);
    }

    private Stream<String> delayCompaction(String sink, Duration lag) {
        Duration least = cluster.config().compactionLag();
        boolean isNeeded = switch (loop.view(Coordinator::needOfFormerValues)) {
            case YES -> true;
            case NO -> false;
            case UNKNOWN -> CompactionHold.isOn(lag);
        };
        long nowMs = loop.view(Coordinator::round).at().wallMs();
        compactedToMs.put(sink, nowMs - (CompactionHold.isOn(lag) ? least : lag).toMillis());
        try {
            CompactionHold hold = new CompactionHold(stored.store(), least, new TopicTrimmer(topics)::delayCompaction);
            compactedToMs.put(sink, hold.heed(sink, lag, isNeeded, nowMs));
            return Stream.empty();
        } catch (IOException | KafkaException e) {
            return Stream.of(
                    isNeeded
                            ? "Kafka may compact values that %s needs after a loss; raise its min.compaction.lag.ms until that is accepted (%s)"
                                    .formatted(sink, e.getMessage())
                            : "Kafka may compact output that a takeover needs; set the min.compaction.lag.ms of %s to %d (%s)"
                                    .formatted(sink, least.toMillis(), e.getMessage()));
        }
    }

    private Stream<String> takeOver(TopicState state) {
        String sink = state.topic().name();
        try {
            new SinkRetention(topics, stored, cluster.job()).heed(state);
            return Stream.empty();
        } catch (IOException e) {
            LOG.warn("The leader takes over the trimming of {} once the store answers: {}", sink, e.toString());
            return Stream.empty();
        } catch (KafkaException e) {
            return Stream.of(("Kafka itself deletes old records of %s, so a wrong clock or a long stop can lose output;"
                            + " give coordinators Delete and AlterConfigs on it (%s)")
                    .formatted(sink, e.getMessage()));
        }
    }
}
