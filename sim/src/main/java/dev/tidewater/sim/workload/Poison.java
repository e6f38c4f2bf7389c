package dev.tidewater.sim.workload;

import dev.tidewater.api.Context;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.State;
import dev.tidewater.api.Windowed;
import dev.tidewater.core.model.Layout;
import dev.tidewater.internal.graph.FixedWindows;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.testkit.Reference;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/// Makes any job's functions fail with an error, after they have done their work, for some events, timers and exchange
/// records. Some fail wherever they run. Others fail only on some runs by a worker, as an input does that is near a
/// limit, and the reference gets through those unless the ledger says otherwise.
public final class Poison {
    /// In the reason of a failure that happens wherever the input runs.
    public static final String ALWAYS = "a class that is always missing";

    /// A tenure retries ever more rarely, so a cluster settles only once these failures have stopped.
    private static final int MOST_CHANCE_FAILURES = 60;

    private static final int MOST_FOR_ONE_CALL = 3;

    private final Dice dice;
    private final double alwaysShare;
    private final double sometimesShare;
    private final Map<Double, Integer> failuresByDraw = new HashMap<>();
    private final Hangs hangs;
    private int chanceFailures;

    private Poison(Dice dice) {
        this.dice = dice;
        this.alwaysShare = dice.oneOf(0, 1, 5, 30) / 100.0;
        this.sometimesShare = dice.oneOf(0, 2, 10) / 100.0;
        this.hangs = new Hangs(dice.split());
    }

    /// The same traffic, for a poisoned job. The result serves one run.
    public static Traffic add(Traffic traffic, Dice dice) {
        Poison poison = new Poison(dice);
        Graph graph = traffic.layout().graph();
        List<Node> nodes =
                graph.nodes().stream().map(node -> poison.wrap(graph, node)).toList();
        return new Traffic(
                new Layout(new Graph(graph.name(), nodes), traffic.layout().spec()),
                traffic.values(),
                traffic.keys(),
                traffic.perSecond(),
                traffic.oddShare(),
                traffic.lullShare());
    }

    public static boolean isIn(Graph graph) {
        return graph.nodes().stream()
                .anyMatch(node -> (node instanceof Node.Keyed keyed && keyed.function() instanceof Poisoned)
                        || (node instanceof Node.Keyed window && window.function() instanceof WrappedWindow)
                        || (node instanceof Node.Transform map && map.function() instanceof PoisonedMap));
    }

    /// A window fails for its input, and what reads it for its results. What senders run as they combine fails too.
    private Node wrap(Graph graph, Node node) {
        if (node instanceof Node.Keyed keyed) {
            return new Node.Keyed(keyed.id(), keyed.input(), keyed.name(), wrap(keyed));
        }
        if (node instanceof Node.Transform reader && isWindow(graph.nodes().get(reader.input()))) {
            return new Node.Transform(reader.id(), reader.input(), new PoisonedMap(this, reader));
        }
        if (node instanceof Node.Transform map && Editions.isCombined(graph, map)) {
            return new Node.Transform(map.id(), map.input(), new PoisonedMap(this, map));
        }
        return node;
    }

    private static boolean isWindow(Node node) {
        return node instanceof Node.Keyed keyed && keyed.function() instanceof FixedWindows;
    }

    private static boolean isOnWorker() {
        return StackWalker.getInstance()
                .walk(frames ->
                        frames.noneMatch(frame -> frame.getClassName().startsWith(Reference.class.getPackageName())));
    }

    /// Events may pass timers only where a function has no `onTimer` of its own.
    private KeyedFunction<Object, Object, Object> wrap(Node.Keyed keyed) {
        if (isWindow(keyed)) {
            // A window does not know its key, and only a number is sure to print alike on every run.
            return new WrappedWindow(
                    keyed.function(),
                    value -> value,
                    (value, timeMs) -> strike(keyed.id(), value instanceof Long ? value.toString() : "", timeMs));
        }
        boolean hasTimers = Arrays.stream(keyed.function().getClass().getMethods())
                .anyMatch(method -> method.getName().equals("onTimer") && !method.isDefault());
        return hasTimers ? new WithTimers(keyed) : new Poisoned(keyed);
    }

    private void strike(int place, Object key, long timeMs) {
        long hash = key instanceof String text ? text.hashCode() : 0;
        double draw = new SplittableRandom((timeMs * 1_000_003 + hash) * 1_009 + place).nextDouble();
        if (draw < alwaysShare) {
            throw new NoClassDefFoundError(ALWAYS);
        }
        if (draw >= alwaysShare + sometimesShare && hangs.mayStrike() && isOnWorker()) {
            hangs.strike(draw, timeMs);
        }
        if (draw < alwaysShare + sometimesShare
                && isOnWorker()
                && chanceFailures < MOST_CHANCE_FAILURES
                && dice.chance(0.4)
                && failuresByDraw.merge(draw, 1, Integer::sum) <= MOST_FOR_ONE_CALL) {
            chanceFailures++;
            throw new Error("an input near a limit");
        }
    }

    private record PoisonedMap(Poison poison, Node.Transform node)
            implements BiFunction<Object, Object, @Nullable Object> {
        @Override
        public @Nullable Object apply(Object key, Object value) {
            if (value instanceof Windowed<?> result) {
                poison.strike(-node.input(), key, result.timeMs());
            } else if (value instanceof Long number) {
                poison.strike(-node.input(), key, number);
            }
            return node.function().apply(key, value);
        }
    }

    private class Poisoned implements KeyedFunction<Object, Object, Object> {
        final Node.Keyed node;

        Poisoned(Node.Keyed node) {
            this.node = node;
        }

        @Override
        public List<State> states() {
            return node.function().states();
        }

        @Override
        public void onEvent(Object value, Context<Object, Object> context) {
            node.function().onEvent(value, context);
            strike(node.id(), context.key(), context.timeMs());
        }
    }

    private final class WithTimers extends Poisoned {
        WithTimers(Node.Keyed node) {
            super(node);
        }

        @Override
        public void onTimer(long tag, Context<Object, Object> context) {
            node.function().onTimer(tag, context);
            strike(-node.id(), context.key(), context.timeMs());
        }
    }
}
