package dev.tidewater.core.bin;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.internal.graph.CausedBy;
import dev.tidewater.internal.graph.FixedWindows;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.internal.graph.OwnTimers;
import dev.tidewater.internal.sharing.Fork;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// The [OperatorLink]s of a stage in one version of the job, joined up. All lanes and threads share them, so that
/// they are compiled only once.
final class Links {
    /// A keyed function.
    ///
    /// @param muted a twin that drops what it emits, if it has [OwnTimers]
    record KeyedOperator(
            Node.Keyed node, DeclaredStates states, OperatorLink.Keyed link, OperatorLink.@Nullable Keyed muted) {}

    /// Fixed windows as rows.
    ///
    /// @param isApart whether no keyed function reads its results. Otherwise an event may have to close its key's
    ///     windows early, which takes timers.
    record WindowOperator(OperatorLink.Windowing link, boolean isApart) {}

    /// Only [Program]s keep these, so a version's classes are freed with the last lane that runs it.
    private static final List<WeakReference<Links>> IN_USE = new ArrayList<>();

    final OperatorLink.Root root;
    /// By their numbers, which timers and rows carry. Those of an operator that has been dropped do nothing.
    final Map<Integer, KeyedOperator> keyed = new TreeMap<>();

    final Map<Integer, WindowOperator> windows = new HashMap<>();
    /// Those for which anything in the agenda can produce.
    final BitSet timedChannels = new BitSet();
    /// See [Program#isSealing].
    boolean isSealing = true;
    /// Whether it has a guarded fork or sliding windows, whose calls go through [Trials].
    boolean sharesValues;
    /// Whether a record can reach one. Those behind fixed windows are reached only by closings.
    boolean recordsShareValues;

    private final Layout layout;
    private final Graph graph;
    private final Stage stage;

    static Links of(Layout layout, Stage stage) {
        Links known = share(layout.graph(), stage, null);
        return known != null ? known : requireNonNull(share(layout.graph(), stage, new Links(layout, stage)));
    }

    /// Those that are in use already, or else `made`. Making them runs job code, and so takes no lock.
    private static synchronized @Nullable Links share(Graph graph, Stage stage, @Nullable Links made) {
        IN_USE.removeIf(links -> links.refersTo(null));
        for (WeakReference<Links> reference : IN_USE) {
            Links links = reference.get();
            if (links != null && links.areOf(graph, stage)) {
                return links;
            }
        }
        if (made != null) {
            IN_USE.add(new WeakReference<>(made));
        }
        return made;
    }

    @SuppressWarnings("ReferenceEquality") // Comparing the nodes of two jobs would call their code.
    private boolean areOf(Graph other, Stage otherStage) {
        return stage.index() == otherStage.index()
                && graph.nodes().getFirst() == other.nodes().getFirst()
                && graph.equals(other);
    }

    private Links(Layout layout, Stage stage) {
        this.layout = layout;
        this.graph = layout.graph();
        this.stage = stage;
        timedChannels.set(Stage.REJECTS);
        OperatorLink first = stage.kind() == Stage.Kind.BRIDGE
                ? OperatorLink.NONE
                : readersOf(stage.root(), stage.kind() == Stage.Kind.EXCHANGE);
        root = (OperatorLink.Root)
                switch (graph.nodes().get(stage.root())) {
                    case Node.Source in ->
                        OperatorLink.copyOf(
                                "RootLink", graph.loader(), in.keyCodec(), in.valueCodec(), in.tombstone(), first);
                    case Node.Exchange in ->
                        OperatorLink.copyOf("RootLink", graph.loader(), in.keyCodec(), in.valueCodec(), null, first);
                    case Node.Transform _, Node.Keyed _, Node.Sink _ ->
                        throw new IllegalStateException("stage " + stage.index() + " has no input");
                };
        Map<Integer, String> numbers = new HashMap<>(Map.of(CellNames.AGENDA_STATE, "the engine's timers"));
        keyed.values().forEach(operator -> operator.states().claimNumbers(numbers));
    }

    private int channelFor(Channel target, boolean timed) {
        int channel = stage.channels().indexOf(target);
        timedChannels.set(channel, timed || timedChannels.get(channel));
        return channel;
    }

    /// Joins up the nodes that read a node. `timed` says whether its values can come from the agenda.
    private OperatorLink readersOf(int input, boolean timed) {
        List<OperatorLink> readers = new ArrayList<>();
        for (Node node : graph.nodes()) {
            switch (node) {
                case Node.Transform transform
                when transform.input() == input -> readers.add(transform(transform, timed));
                case Node.Keyed function when function.input() == input -> readers.add(keyed(function, timed));
                case Node.Sink sink when sink.input() == input -> readers.add(sink(sink, timed));
                case Node.Exchange exchange ->
                    exchange.feeds().stream()
                            .filter(feed -> feed.input() == input)
                            .forEach(feed -> readers.add(send(exchange, feed, timed)));
                case Node.Source _, Node.Transform _, Node.Keyed _, Node.Sink _ -> {}
            }
        }
        Fork fork = Fork.after(graph, input);
        if (!fork.isGuarded()) {
            return inTurn(readers);
        }
        sharesValues = true;
        recordsShareValues = true;
        return OperatorLink.copyOf("GuardedForkLink", fork, readers.toArray(OperatorLink[]::new));
    }

    /// By halves, so that many readers take little stack.
    private static OperatorLink inTurn(List<OperatorLink> readers) {
        int half = readers.size() / 2;
        if (half == 0) {
            return readers.isEmpty() ? OperatorLink.NONE : readers.getFirst();
        }
        return OperatorLink.copyOf(
                "ForkLink", inTurn(readers.subList(0, half)), inTurn(readers.subList(half, readers.size())));
    }

    private OperatorLink keyed(Node.Keyed node, boolean timed) {
        int earlier = keyed.size();
        boolean sharedElsewhere = recordsShareValues;
        boolean hasTimers = OwnTimers.hasOnTimer(node.function());
        int number = graph.numberOf(node);
        OperatorLink next = readersOf(node.id(), timed || OwnTimers.emitsOnTimers(node.function()));
        boolean feedsNoFunction = keyed.size() == earlier;
        DeclaredStates states = new DeclaredStates(graph, node);
        OperatorLink.Keyed link = keyedLink(node, states, Fork.allowsBorrowing(graph, node.id()), next);
        OperatorLink.Keyed muted =
                node.function() instanceof OwnTimers ? keyedLink(node, states, true, OperatorLink.NONE) : null;
        isSealing &= !timed && (node.function() instanceof FixedWindows || !hasTimers);
        keyed.put(number, new KeyedOperator(node, states, link, muted));
        if (!(node.function() instanceof FixedWindows<?, ?> function)) {
            boolean shares = node.function() instanceof OwnTimers builtIn && builtIn.sharesValues();
            sharesValues |= shares;
            recordsShareValues |= shares;
            return link;
        }
        OperatorLink rows = OperatorLink.copyOf(
                "WindowLink", function, node.name(), number, states.numberAt(0), feedsNoFunction, next);
        windows.put(number, new WindowOperator((OperatorLink.Windowing) rows, feedsNoFunction));
        sharesValues |= function.sharesValues();
        recordsShareValues = sharedElsewhere || function.sharesValues();
        return rows;
    }

    private OperatorLink.Keyed keyedLink(Node.Keyed node, DeclaredStates states, boolean mayBorrow, OperatorLink next) {
        return (OperatorLink.Keyed) OperatorLink.copyOf(
                "KeyedLink",
                node.function(),
                node.name(),
                states,
                graph.stageOf(node.id()),
                graph.numberOf(node),
                mayBorrow,
                next);
    }

    private OperatorLink transform(Node.Transform node, boolean timed) {
        // In a later stage records come from the agenda too.
        boolean dropsAgenda = node.function().equals(CausedBy.EVENTS) && stage.kind() != Stage.Kind.EXCHANGE;
        long place = graph.nodes().stream()
                .limit(node.id() + 1L)
                .filter(Node.Transform.class::isInstance)
                .count();
        return OperatorLink.copyOf(
                "TransformLink", node, "map or filter " + place, readersOf(node.id(), timed && !dropsAgenda));
    }

    private OperatorLink sink(Node.Sink node, boolean timed) {
        int number = channelFor(new Channel.Sink(node.topic()), timed);
        // The complement has the committer unpack a whole record.
        int channel = node.kind() == Node.Sink.Kind.VALUES ? number : ~number;
        return OperatorLink.copyOf("SinkLink", node.codec(), "sink " + node.topic(), channel);
    }

    private OperatorLink send(Node.Exchange exchange, Node.Feed feed, boolean timed) {
        int channel = channelFor(new Channel.Exchange(layout.stageOf(exchange.id())), timed);
        return OperatorLink.copyOf("SendLink", exchange, feed, "to " + exchange.name(), channel);
    }
}
