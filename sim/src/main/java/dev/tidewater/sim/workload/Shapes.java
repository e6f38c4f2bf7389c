package dev.tidewater.sim.workload;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Params;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.Windowed;
import dev.tidewater.api.Windows;
import dev.tidewater.core.model.Layout;
import dev.tidewater.internal.graph.Bridging;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.GraphChange;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.internal.graph.Wiring;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/// Later versions of any job that change its graph. Shape 0 is the job's own, and each of the others has more:
///
/// 1. A filter and a keyed function directly after the first source, so that every operator moves. A new sink.
/// 2. Two new stages in a row, the first with a window. The job's first sink is gone.
/// 3. A new source, which a new stage merges with old streams. The job's last keyed function is dropped.
public final class Shapes {
    public static final int LAST = 3;

    private static final String PREFIX = "shapes";
    private static final Codec<Object> KEYS = OrderJob.erase(Codecs.strings());
    private static final Codec<Object> LONGS = OrderJob.erase(Codecs.longs());

    private final List<Node> nodes = new ArrayList<>();

    private Shapes() {}

    /// The job with the sinks and stages of all shapes up to one, whose number is then its revision.
    public static Layout wiredFor(Layout any, int shape) {
        Graph first = firstOf(any);
        Wiring wiring = first.wiring();
        for (int each = 1; each <= shape; each++) {
            wiring = wiring.extendedBy(new Shapes().build(first, each));
        }
        return new Layout(first.within(wiring), any.spec());
    }

    private static Graph firstOf(Layout layout) {
        Graph graph = layout.graph();
        return new Graph(graph.name(), graph.declaredNodes(), graph.unguarded(), graph.loader(), graph.rules());
    }

    /// A version's id lists the shapes that have led to it, since its numbering follows from those.
    public static String idAfter(String before, int shape) {
        return (isId(before) ? before : PREFIX) + shape;
    }

    static boolean isId(String id) {
        return id.startsWith(PREFIX);
    }

    /// The last upgrade on the way to a version. Each drops the operators that its shape lacks.
    public static GraphChange changeTo(Layout layout, String id) {
        String before = id.substring(0, id.length() - 1);
        Graph old = before.equals(PREFIX)
                ? layout.graph()
                : changeTo(layout, before).next();
        Graph next = new Shapes().build(firstOf(layout), Integer.parseInt(id.substring(before.length())));
        Set<String> gone = new HashSet<>(old.numbering().operators().keySet());
        gone.removeAll(next.numbering().operators().keySet());
        return new GraphChange(old, next, gone);
    }

    private Graph build(Graph first, int shape) {
        if (shape == 0) {
            return first;
        }
        Node.Source source = (Node.Source) first.nodes().getFirst();
        nodes.add(source);
        int filtered = add(id -> new Node.Transform(id, 0, (key, value) -> key.equals("k2") ? null : value));
        copy(first, add(id -> new Node.Keyed(id, filtered, "thinned", new Thinning())), shape);

        int ones = add(id -> new Node.Transform(id, filtered, (_, _) -> 1L));
        int mixed = mix("added", ones);
        if (shape >= 2) {
            int grouped = exchange("added-groups", mixed);
            int counts = add(id -> new Node.Keyed(id, grouped, "added-counts", countingWindow()));
            int numbers = add(id -> new Node.Transform(id, counts, (_, total) -> ((Windowed<?>) total).value()));
            int later = mix("added-later", exchange("added-later", numbers));
            if (shape >= 3) {
                int more = add(id -> new Node.Source(
                        id,
                        "added.in",
                        null,
                        source.keyCodec(),
                        source.valueCodec(),
                        null,
                        Bridging.UNDECLARED,
                        source.partitioning()));
                int own = mix("added-own", add(id -> new Node.Transform(id, more, (_, _) -> 2L)));
                mix("added-merged", exchange("added-merged", own, mixed, later));
            }
        }
        return new Graph(first.name(), List.copyOf(nodes));
    }

    /// Appends all of the job but its first source, in place of which it reads a node.
    private void copy(Graph first, int input, int shape) {
        int[] ids = new int[first.nodes().size()];
        ids[0] = input;
        int firstSink = first.nodes().stream()
                .filter(Node.Sink.class::isInstance)
                .findFirst()
                .orElseThrow()
                .id();
        for (Node node : first.nodes().subList(1, ids.length)) {
            ids[node.id()] = add(id -> switch (node) {
                case Node.Source old ->
                    new Node.Source(
                            id,
                            old.topic(),
                            old.bridgedTopic(),
                            old.keyCodec(),
                            old.valueCodec(),
                            old.tombstone(),
                            old.bridging(),
                            old.partitioning());
                case Node.Transform old -> new Node.Transform(id, ids[old.input()], old.function());
                case Node.Keyed old ->
                    shape >= 3 && old.id() == first.operators().getLast().id()
                            ? new Node.Transform(id, ids[old.input()], (_, _) -> null)
                            : new Node.Keyed(id, ids[old.input()], old.name(), old.function());
                case Node.Sink old ->
                    shape >= 2 && old.id() == firstSink
                            ? new Node.Transform(id, ids[old.input()], (_, _) -> null)
                            : new Node.Sink(id, ids[old.input()], old.topic(), old.codec());
                case Node.Exchange old ->
                    new Node.Exchange(
                            id,
                            old.feeds().stream()
                                    .map(feed -> new Node.Feed(ids[feed.input()], feed.key()))
                                    .toList(),
                            old.name(),
                            old.keyCodec(),
                            old.valueCodec());
            });
        }
    }

    private int add(IntFunction<Node> withId) {
        nodes.add(withId.apply(nodes.size()));
        return nodes.size() - 1;
    }

    private int mix(String name, int input) {
        int mixed = add(id -> new Node.Keyed(id, input, name, new OrderJob.Mix()));
        add(id -> new Node.Sink(id, mixed, name + ".out", LONGS));
        return mixed;
    }

    private int exchange(String name, int... inputs) {
        List<Node.Feed> feeds =
                IntStream.of(inputs).mapToObj(input -> OrderJob.feed(input, 3)).toList();
        return add(id -> new Node.Exchange(id, feeds, name, KEYS, LONGS));
    }

    /// Only a job's definition can make a built-in operator.
    private static KeyedFunction<Object, Object, Object> countingWindow() {
        record Windowing(String name) implements Job {
            @Override
            public void define(Flow flow, Params params) {
                flow.source("in", KEYS, LONGS)
                        .window("counts", Windows.tumbling(Duration.ofMillis(300)), Aggregate.count());
            }
        }
        return Flow.graphOf(new Windowing("any"), Map.of())
                .operators()
                .getFirst()
                .function();
    }

    /// Leaves out every fifth value of a key.
    private static final class Thinning implements KeyedFunction<Object, Object, Object> {
        private static final ValueState<Long> SEEN = new ValueState<>("seen", Codecs.longs());

        @Override
        public List<State> states() {
            return List.of(SEEN);
        }

        @Override
        public void onEvent(Object value, Context<Object, Object> context) {
            long seen = Objects.requireNonNullElse(context.get(SEEN), 0L) + 1;
            context.put(SEEN, seen);
            if (seen % 5 != 0) {
                context.emit(value);
            }
        }
    }
}
