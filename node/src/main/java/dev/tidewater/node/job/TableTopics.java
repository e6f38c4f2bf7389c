package dev.tidewater.node.job;

import dev.tidewater.api.graph.Graph;
import dev.tidewater.api.graph.Node;
import dev.tidewater.api.table.DeclaredTable;
import dev.tidewater.api.table.TableDraft;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.table.TableLoad;
import dev.tidewater.kafka.BlockingLog;
import dev.tidewater.kafka.StartSearch;
import dev.tidewater.kafka.TopicSetup;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.UserError;
import java.util.List;
import java.util.stream.Stream;

/// Looks at the topics of a new job's tables.
final class TableTopics {
    private TableTopics() {}

    /// Refuses a new job if a shared table's topic holds too much, or if any table's is missing.
    /// On Tidewater's own brokers, where nobody has had a chance to make it, it is created.
    static void prepare(Graph graph, Topics topics, Config config) {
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
