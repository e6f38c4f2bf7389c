package dev.tidewater.api;

import dev.tidewater.internal.graph.Adoption;
import dev.tidewater.internal.graph.CallNames;
import dev.tidewater.internal.graph.CodecFlaws;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.internal.registry.Schemas;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/// Refuses a job that could not run, before any topic is created for it.
final class GraphRules {
    private static final Pattern NAME = Pattern.compile("(?!\\.\\.?$)[a-zA-Z0-9._-]{1,249}");

    private final Map<String, String> topicUses = new HashMap<>();
    private final Set<String> operators = new HashSet<>();

    private GraphRules() {}

    static void check(Graph graph) {
        checkName("job", graph.name());
        if (graph.nodes().isEmpty()) {
            throw new IllegalArgumentException(
                    "job '" + graph.name() + "' is empty: start it with flow.source(...) or flow.bridge(...)");
        }
        GraphRules rules = new GraphRules();
        for (String own : List.of(graph.rejectsTopic(), graph.name() + ".ledger", graph.name() + ".pulse")) {
            rules.claim(own, "Tidewater's own topic");
        }
        if (!graph.tables().isEmpty()) {
            rules.claim(graph.name() + ".tables", "Tidewater's own topic");
        }
        if (graph.schemas().isUsed()) {
            rules.claim(Schemas.topicOf(graph.name()), "Tidewater's own topic");
        }
        CallNames.in(graph).forEach(call -> rules.claim(call.progress(), "Tidewater's own topic"));
        graph.tableTopics().forEach(topic -> rules.claim(topic, "shared table"));
        graph.nodes().forEach(node -> rules.visit(graph, node));
    }

    static void checkCodecs(Graph graph) {
        List<String> flaws = CodecFlaws.in(graph).stream()
                .filter(flaw -> !flaw.tolerated())
                .map(Form.Flaw::text)
                .toList();
        if (!flaws.isEmpty()) {
            throw new IllegalArgumentException(String.join("; ", flaws));
        }
    }

    private void visit(Graph graph, Node node) {
        switch (node) {
            case Node.Source source -> {
                if (source.bridgedTopic() != null) {
                    claim(source.bridgedTopic(), "bridged topic");
                }
                claim(source.topic(), "source");
            }
            case Node.Exchange exchange -> {
                checkName("stage", exchange.name());
                claim(graph.name() + ".exchange." + exchange.name(), "stage topic");
            }
            case Node.Keyed keyed -> {
                checkUnique("operator", keyed.name(), operators);
                Set<String> states = new HashSet<>();
                keyed.function().states().forEach(state -> checkUnique("state", state.name(), states));
            }
            case Node.Sink sink -> {
                if (sink.adopted() != null) {
                    claim(sink.adopted(), "adopted sink");
                    claim(Adoption.copyLog(graph.name(), sink.adopted()), "Tidewater's own topic");
                }
                claim(sink.topic(), "sink");
                checkKeys(graph, sink);
            }
            case Node.Transform _ -> {}
        }
    }

    private static void checkKeys(Graph graph, Node.Sink sink) {
        if (graph.rootOf(sink.id()) instanceof Node.Exchange stage
                && graph.schemas().hasPlainKeys(stage.name())
                && CallNames.in(graph).stream()
                        .noneMatch(call -> call.requests().equals(sink.topic()))) {
            throw new IllegalArgumentException(
                    "sink '%s' would write the keys of stage '%s', which have no schema id: give it keys with sink(topic, value, codec).key(...)"
                            .formatted(sink.namedTopic(), stage.name()));
        }
    }

    /// Kafka takes `.` and `_` for the same character when it compares the names of topics.
    private void claim(String topic, String use) {
        checkName("topic", topic);
        String described = use + " '" + topic + "'";
        String earlier = topicUses.putIfAbsent(topic.replace('_', '.'), described);
        if (earlier != null) {
            throw new IllegalArgumentException(
                    described + " clashes with " + earlier + ": a job may use a topic only once, so rename one");
        }
    }

    private static void checkUnique(String kind, String name, Set<String> taken) {
        checkName(kind, name);
        if (!taken.add(name)) {
            throw new IllegalArgumentException("two " + kind + "s are named '" + name + "': rename one");
        }
    }

    private static void checkName(String kind, String name) {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    kind + " name '" + name + "' is not allowed: use 1 to 249 letters, digits, '.', '_' and '-'");
        }
    }
}
