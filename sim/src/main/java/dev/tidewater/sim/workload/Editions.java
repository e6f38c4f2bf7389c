package dev.tidewater.sim.workload;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tidewater.api.BridgeTime;
import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Context;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Partitioning;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.Layout;
import dev.tidewater.internal.graph.Bridging;
import dev.tidewater.internal.graph.Combination;
import dev.tidewater.internal.graph.Envelope;
import dev.tidewater.internal.graph.FixedWindows;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.sim.whole.WholeJob;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/// Later versions of any job. Each marks every output and changes the numbers that its functions take in, so a step
/// that runs under the wrong version shows. Its timers also write to sinks that only events did. Before a window whose
/// values are combined, the maps change the numbers too. Bridges keep time in another way in each.
/// Other sources have either partitioning. Every other one reads no envelopes.
public final class Editions {
    private static final List<BridgeTime> BRIDGE_TIMES = List.of(
            BridgeTime.ownTimestamps(Duration.ofMillis(50), BridgeTime.Late.REJECT),
            BridgeTime.ownTimestamps(Duration.ofMillis(600), BridgeTime.Late.COUNT_ON_ARRIVAL),
            BridgeTime.arrival());

    private Editions() {}

    /// A version of the job that has this layout. Its id is a number, as text, unless it is the first code again. That
    /// may have another [Partitioning], whose name is then the id. [Shapes] have ids of their own.
    public static Graph of(Layout layout, JobVersion version) {
        Graph graph = switch (version.id()) {
            case JobVersion.FIRST_ID -> layout.graph();
            case "ANY", "JAVA" -> declaring(layout.graph(), Partitioning.valueOf(version.id()));
            case String id when WholeJob.isId(id) -> WholeJob.editionOf(layout.graph(), id);
            case String id when Shapes.isId(id) -> Shapes.changeTo(layout, id).next();
            default -> of(layout.graph(), Integer.parseInt(version.id()));
        };
        return graph.reading(layout.graph().tables()).under(version.rulesIn(layout.spec()));
    }

    /// The same job, with one partitioning for all of its sources.
    public static Graph declaring(Graph graph, Partitioning partitioning) {
        List<Node> nodes = graph.nodes().stream()
                .map(node -> node instanceof Node.Source source ? declaring(source, partitioning) : node)
                .toList();
        return new Graph(graph.name(), nodes, graph.unguarded(), graph.loader(), graph.rules()).reading(graph.tables());
    }

    private static Node.Source declaring(Node.Source source, Partitioning partitioning) {
        return new Node.Source(
                source.id(),
                source.topic(),
                source.bridgedTopic(),
                source.keyCodec(),
                source.valueCodec(),
                source.tombstone(),
                source.bridging(),
                partitioning);
    }

    private static Graph of(Graph first, int mark) {
        return new Graph(
                first.name(),
                first.nodes().stream()
                        .map(node -> switch (node) {
                            case Node.Sink sink when sink.kind() != Node.Sink.Kind.VALUES -> sink;
                            case Node.Transform map
                            when map.function() instanceof Envelope.Opener opener && mark % 2 == 1 ->
                                new Node.Transform(
                                        map.id(), map.input(), (_, value) -> opener.apply(Envelope.NONE, value));
                            case Node.Sink sink ->
                                new Node.Sink(sink.id(), sink.input(), sink.topic(), new Marked(sink.codec(), mark));
                            // An upgrade cannot turn a built-in window into another kind of function. Its salt differs
                            // from that of a map before it, which it would undo.
                            case Node.Keyed keyed
                            when keyed.function() instanceof FixedWindows ->
                                new Node.Keyed(
                                        keyed.id(),
                                        keyed.input(),
                                        keyed.name(),
                                        new WrappedWindow(
                                                keyed.function(), value -> salted(value, mark + 1), (_, _) -> {}));
                            case Node.Transform map
                            when isCombined(first, map) ->
                                new Node.Transform(
                                        map.id(),
                                        map.input(),
                                        (key, value) -> map.function().apply(key, salted(value, mark)));
                            case Node.Keyed keyed ->
                                new Node.Keyed(
                                        keyed.id(),
                                        keyed.input(),
                                        keyed.name(),
                                        new Salted(echoing(first, keyed), mark));
                            case Node.Source source
                            when source.bridgedTopic() != null ->
                                source.with(new Bridging(BRIDGE_TIMES.get(mark % BRIDGE_TIMES.size())));
                            case Node.Source source ->
                                declaring(source, mark % 2 == 0 ? Partitioning.ANY : Partitioning.JAVA);
                            case Node.Transform _, Node.Exchange _ -> node;
                        })
                        .toList());
    }

    /// Whether a node lies between an exchange and a window that takes totals, so that senders run it too.
    static boolean isCombined(Graph graph, Node.Transform transform) {
        return graph.nodes().stream()
                .flatMap(node -> Stream.ofNullable(Combination.at(graph, node.id())))
                .anyMatch(combination -> combination.transforms().contains(transform));
    }

    private static Object salted(Object value, int mark) {
        return value instanceof Long number ? (Object) (number ^ mark) : value;
    }

    private static KeyedFunction<Object, Object, Object> echoing(Graph graph, Node.Keyed keyed) {
        return graph.nodes().get(keyed.input()) instanceof Node.Source source
                ? new Echoing(keyed.function(), new ValueState<>("echo", source.valueCodec()))
                : keyed.function();
    }

    /// Takes some events a second time, from a new state and a timer.
    private record Echoing(KeyedFunction<Object, Object, Object> function, ValueState<Object> kept)
            implements KeyedFunction<Object, Object, Object> {
        private static final long TAG = Long.MAX_VALUE;

        @Override
        public List<State> states() {
            return Stream.concat(function.states().stream(), Stream.of(kept)).toList();
        }

        @Override
        public void onEvent(Object value, Context<Object, Object> context) {
            function.onEvent(value, context);
            if (context.timeMs() % 3 == 0) {
                context.put(kept, value);
                context.setTimer((context.timeMs() / 100 + 1) * 100, TAG);
            }
        }

        @Override
        public void onTimer(long tag, Context<Object, Object> context) {
            if (tag == TAG) {
                function.onEvent(requireNonNull(context.get(kept)), context);
            } else {
                function.onTimer(tag, context);
            }
        }
    }

    private record Marked(Codec<Object> codec, int mark) implements Codec<Object> {
        @Override
        public String type() {
            return codec.type();
        }

        @Override
        public void encode(Object value, ByteWriter out) {
            codec.encode(value, out);
            out.putInt(mark);
        }

        @Override
        public Object decode(byte[] bytes, int offset, int length) {
            return codec.decode(bytes, offset, length - Integer.BYTES);
        }
    }

    private record Salted(KeyedFunction<Object, Object, Object> function, int mark)
            implements KeyedFunction<Object, Object, Object> {
        @Override
        public List<State> states() {
            return function.states();
        }

        @Override
        public void onEvent(Object value, Context<Object, Object> context) {
            function.onEvent(salted(value, mark), context);
        }

        @Override
        public void onTimer(long tag, Context<Object, Object> context) {
            function.onTimer(tag, context);
        }
    }

    /// The same job, with bridged records that count at their own timestamps.
    public static Graph dated(Graph graph) {
        return changed(
                graph,
                graph.name(),
                node -> node instanceof Node.Source source && source.bridgedTopic() != null
                        ? source.with(new Bridging(BRIDGE_TIMES.getFirst()))
                        : node);
    }

    /// The same job under another name, which bridges the first one's sources, and puts a prefix before its sinks.
    public static Graph beside(Graph graph, String name, String prefix) {
        return changed(graph, name, node -> switch (node) {
            case Node.Sink sink ->
                new Node.Sink(sink.id(), sink.input(), prefix + sink.topic(), sink.codec(), sink.kind());
            case Node.Source source -> {
                String topic = requireNonNullElse(source.bridgedTopic(), source.topic());
                yield new Node.Source(
                        source.id(),
                        Node.Source.copiesOf(name, topic),
                        topic,
                        source.keyCodec(),
                        source.valueCodec(),
                        source.tombstone(),
                        source.bridging(),
                        source.partitioning());
            }
            default -> node;
        });
    }

    private static Graph changed(Graph graph, String name, UnaryOperator<Node> change) {
        return new Graph(
                name, graph.nodes().stream().map(change).toList(), graph.unguarded(), graph.loader(), graph.rules());
    }
}
