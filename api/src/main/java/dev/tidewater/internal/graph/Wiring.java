package dev.tidewater.internal.graph;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// All the stages and sinks that any version of a job has had. Ledgers, checkpoints and records know them by their
/// places here, so an upgrade only ever appends. Each upgrade that does so makes a new revision, counted from 0.
public record Wiring(List<Stage> stages) {
    public enum Kind {
        SOURCE,
        EXCHANGE,
        BRIDGE
    }

    /// One stage.
    ///
    /// @param name the topic that it reads, or the name of its exchange
    /// @param feeders the stages that send to its exchange, which all come before it
    /// @param since the revision that added it
    /// @param keepsEarly whether it is an added source whose records wait for its first version; see [Graph#awaits]
    public record Stage(
            Kind kind,
            String name,
            List<Integer> feeders,
            List<Sink> sinks,
            int since,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean keepsEarly) {
        public Stage(Kind kind, String name, List<Integer> feeders, List<Sink> sinks, int since) {
            this(kind, name, feeders, sinks, since, false);
        }

        /// Whether this is its source or exchange, or for a bridge the source that it copies to.
        boolean hasRoot(Node node) {
            return switch (kind) {
                case SOURCE -> node instanceof Node.Source source && name.equals(source.topic());
                case EXCHANGE -> node instanceof Node.Exchange exchange && name.equals(exchange.name());
                case BRIDGE -> node instanceof Node.Source source && name.equals(source.bridgedTopic());
            };
        }

        boolean isSameAs(Stage other) {
            return kind == other.kind && name.equals(other.name);
        }

        boolean writes(String topic) {
            return sinks.stream().anyMatch(sink -> sink.topic.equals(topic));
        }

        String inWords() {
            return kind.name().toLowerCase(Locale.ROOT) + " " + name;
        }
    }

    /// An output topic, and the revision that added it.
    ///
    /// @param adopted see [Node.Sink#adopted]
    public record Sink(
            String topic,
            int since,
            boolean compacted,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String adopted) {}

    /// That of a job's first version. Stages follow the order of their roots, and bridges come last.
    static Wiring of(List<Node> nodes) {
        List<Integer> roots = nodes.stream()
                .map(Node::id)
                .filter(id -> Graph.rootAmong(nodes, id).id() == id)
                .toList();
        IntUnaryOperator stageOf =
                id -> roots.indexOf(Graph.rootAmong(nodes, id).id());
        List<Stage> stages = new ArrayList<>();
        for (int root : roots) {
            List<Sink> sinks = nodes.stream()
                    .filter(node -> node instanceof Node.Sink
                            && Graph.rootAmong(nodes, node.id()).id() == root)
                    .map(Node.Sink.class::cast)
                    .map(sink -> new Sink(sink.topic(), 0, sink.kind() == Node.Sink.Kind.COMPACTED, sink.adopted()))
                    .toList();
            if (nodes.get(root) instanceof Node.Exchange exchange) {
                List<Integer> feeders = exchange.feeds().stream()
                        .mapToInt(Node.Feed::input)
                        .map(stageOf)
                        .boxed()
                        .toList();
                stages.add(new Stage(Kind.EXCHANGE, exchange.name(), feeders, sinks, 0));
            } else {
                stages.add(new Stage(Kind.SOURCE, ((Node.Source) nodes.get(root)).topic(), List.of(), sinks, 0));
            }
        }
        for (Node node : nodes) {
            if (node instanceof Node.Source source && source.bridgedTopic() != null) {
                stages.add(new Stage(Kind.BRIDGE, source.bridgedTopic(), List.of(), List.of(), 0));
            }
        }
        return new Wiring(List.copyOf(stages));
    }

    public int revision() {
        return stages.stream()
                .mapToInt(stage -> stage.sinks.stream().mapToInt(Sink::since).reduce(stage.since, Math::max))
                .reduce(0, Math::max);
    }

    /// Whether a topic is a sink that Kafka compacts.
    public boolean compacts(String topic) {
        return stages.stream()
                .flatMap(stage -> stage.sinks.stream())
                .anyMatch(sink -> sink.compacted && sink.topic.equals(topic));
    }

    /// Whether it has all of a version's stages and sinks.
    public boolean covers(Graph version) {
        return extendedBy(version).equals(this);
    }

    /// The next revision, with what a version adds. It equals this one if that is nothing.
    public Wiring extendedBy(Graph version) {
        int next = revision() + 1;
        List<Stage> all = new ArrayList<>(stages);
        List<Stage> wanted = of(version.declaredNodes()).stages;
        for (Stage stage : wanted) {
            if (all.stream().noneMatch(stage::isSameAs)) {
                List<Integer> feeders = stage.feeders.stream()
                        .map(feeder -> indexIn(all, wanted.get(feeder)::isSameAs))
                        .toList();
                boolean keepsEarly = stage.kind == Kind.SOURCE && version.rules() >= Rules.SIXTH;
                all.add(new Stage(stage.kind, stage.name, feeders, List.of(), next, keepsEarly));
            }
            int index = indexIn(all, stage::isSameAs);
            Stage known = all.get(index);
            Stream<Sink> added = stage.sinks.stream()
                    .filter(sink -> !known.writes(sink.topic))
                    .map(sink -> new Sink(sink.topic, next, sink.compacted, sink.adopted));
            all.set(
                    index,
                    new Stage(
                            known.kind,
                            known.name,
                            known.feeders,
                            Stream.concat(known.sinks.stream(), added).toList(),
                            known.since,
                            known.keepsEarly));
        }
        return new Wiring(List.copyOf(all));
    }

    /// The number of the stage that starts at a source or an exchange.
    int stageAt(Node root) {
        return indexIn(stages, stage -> stage.hasRoot(root));
    }

    private static int indexIn(List<Stage> stages, Predicate<Stage> isWanted) {
        return IntStream.range(0, stages.size())
                .filter(index -> isWanted.test(stages.get(index)))
                .findFirst()
                .orElseThrow();
    }
}
