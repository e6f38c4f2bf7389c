package dev.tidewater.node.job;

import static java.util.stream.Collectors.toMap;

import dev.tidewater.core.model.Topic;
import dev.tidewater.core.table.TableLoad;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.internal.table.DeclaredTable;
import dev.tidewater.internal.table.TableDraft;
import dev.tidewater.kafka.BlockingLog;
import dev.tidewater.kafka.StartSearch;
import dev.tidewater.kafka.TopicSetup;
import dev.tidewater.kafka.TopicTrimmer;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.UserError;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.jspecify.annotations.Nullable;

/// Looks at the topics of a new job's tables.
final class TableTopics {
    private static final String SHORT_LAG =
            "The shared table %s has a longer delay than another, so Kafka could compact its changes before they take effect."
                    + " Set that topic's min.compaction.lag.ms to %d or more, or give all shared tables one delay.";

    private TableTopics() {}

    /// Refuses a new job if a shared table's topic holds too much or is compacted too soon, or if any table's is
    /// missing.
    /// On Tidewater's own brokers, where nobody has had a chance to make it, it is created.
    ///
    /// @param former the job whose savepoint it starts from, if any. Delays that this had already are not refused.
    static void prepare(Graph graph, @Nullable Graph former, Topics topics, Config config) {
        Stream<String> keyed = graph.nodes().stream()
                .flatMap(node -> Stream.ofNullable(
                        node instanceof Node.Source source && source.bridging().isTable()
                                ? source.bridgedTopic()
                                : null));
        List<Topic> missing = Stream.concat(graph.tableTopics().stream(), keyed)
                .filter(topic -> !topics.exists(topic))
                .map(topic -> new Topic(topic, 1, Topic.Use.COMPACTED))
                .toList();
        if (!missing.isEmpty()) {
            if (config.find(Setting.BROKER_QUORUM).isEmpty()) {
                throw new UserError("The job reads the topic %s as a table, but it does not exist. Create it first."
                        .formatted(missing.getFirst().name()));
            }
            new TopicSetup(topics).create(missing, JobCreation.durability(config));
        }
        graph.tables().forEach(table -> demandFit(table, topics));
        long leastMs =
                graph.tables().stream().mapToLong(DeclaredTable::delayMs).min().orElse(0);
        delaysOf(graph).forEach((topic, delayMs) -> {
            if (delayMs == leastMs) {
                return;
            }
            if (missing.stream().anyMatch(made -> made.name().equals(topic))) {
                new TopicTrimmer(topics).delayCompaction(topic, Duration.ofMillis(delayMs));
            } else if (former == null || !delaysOf(former).equals(delaysOf(graph))) {
                demandLag(topic, delayMs, topics);
            }
        });
    }

    private static Map<String, Long> delaysOf(Graph graph) {
        return graph.tables().stream().collect(toMap(DeclaredTable::topic, DeclaredTable::delayMs));
    }

    /// A table with a longer delay than another reads only so many changes ahead. The rest wait in its topic.
    private static void demandLag(String topic, long delayMs, Topics topics) {
        try {
            if (topics.compactionLag(topic)
                    .filter(lag -> lag.toMillis() < delayMs)
                    .isPresent()) {
                throw new UserError(SHORT_LAG.formatted(topic, delayMs));
            }
        } catch (TopicAuthorizationException e) {
            throw new UserError(
                    SHORT_LAG.formatted(topic, delayMs) + " It takes DescribeConfigs to see that setting.", e);
        }
    }

    private static void demandFit(DeclaredTable<?, ?> table, Topics topics) {
        String topic = table.topic();
        try (BlockingLog log = new BlockingLog(topics)) {
            if (log.tryAsTable(table, StartSearch.stableEnds(topics, topic)) == TableLoad.Outcome.TOO_LARGE) {
                throw new UserError("The topic %s is too large for a shared table: %s. Read it with flow.keyedTable."
                        .formatted(topic, TableDraft.FULL));
            }
        }
    }
}
