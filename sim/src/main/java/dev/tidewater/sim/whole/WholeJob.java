package dev.tidewater.sim.whole;

import static java.util.Objects.requireNonNullElse;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.BridgeTime;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Either;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.KeyedTable;
import dev.tidewater.api.Measure;
import dev.tidewater.api.Measures;
import dev.tidewater.api.Params;
import dev.tidewater.api.Partitioning;
import dev.tidewater.api.State;
import dev.tidewater.api.TableTime;
import dev.tidewater.api.TableView;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.Windowed;
import dev.tidewater.api.Windows;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.internal.guard.Guard;
import dev.tidewater.internal.guard.Hang;
import dev.tidewater.internal.registry.SchemaSource;
import dev.tidewater.testkit.workload.Baskets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Has windows, timers, totals, both kinds of table, a bridge and a compacted sink. It stirs each value, its time, the
/// shared table and the code's edition into its key's state, so one misstep shows in all of the key's later output.
///
/// ```
/// orders ── stir ─┬─► stirred
///                 ├─ join with accounts ─► billed
///                 ├─ window ─┬─► windows
///                 │          └─ by group ─ window ─► totals
///                 └─┐
/// parcels ─ stir ─┬─┴─ by group ─ stir ─┬─► merged
///                 └─► shipped           └─► latest (compacted)
/// ```
///
/// @param registry null unless the values of its topics have schema ids
/// @param hasExtras whether it has [Baskets] and the values of [Retries] too
/// @param adopts whether the stirred orders also go to an [AdoptedTopic]
/// @param service null unless it is called with the stirred orders
/// @param onInput is called for each order and parcel, and may take simulated time
public record WholeJob(
        int edition,
        Partitioning partitioning,
        @Nullable SchemaSource registry,
        boolean hasExtras,
        boolean adopts,
        @Nullable SimService service,
        Runnable onInput)
        implements Job {
    static final String ORDERS = "orders";
    static final String PARCELS = "parcels";
    static final String ACCOUNTS = "accounts";
    static final String RATES = "rates";

    static final String STIRRED = "stirred";
    static final String BILLED = "billed";
    static final String WINDOWS = "windows";
    static final String TOTALS = "totals";
    static final String SHIPPED = "shipped";
    static final String MERGED = "merged";
    static final String LATEST = "latest";
    static final String REJECTS = "whole.rejects";

    static final Codec<String> KEYS = Codecs.strings();
    static final Codec<Long> VALUES = Codecs.longs();

    static final long RATES_DELAY_MS = 2_000;
    static final long TIMER_MS = 705;
    static final long WINDOW_MS = 1_000;
    static final long TOTAL_MS = 3_000;

    /// The values that the job cannot get through. All others are positive.
    static final long THROWS = -1;

    static final long BREAKS = -2;
    static final long HANGS = -3;

    private static final String ID_PREFIX = "whole ";

    @Override
    public String name() {
        return "whole";
    }

    @Override
    public void define(Flow flow, Params params) {
        Codec<Long> inTopics = registry == null ? VALUES : SimRegistry.VALUES;
        TableView<Long> rates = flow.sharedTable(RATES, KEYS, inTopics, Duration.ofMillis(RATES_DELAY_MS))
                .derive(WholeJob::sumOf);
        KeyedTable<String, Long> accounts = flow.keyedTable(ACCOUNTS, KEYS, inTopics, TableTime.loadedFirst());
        Guard guard = Guard.ofThisThread();

        KeyedStream<String, Long> orders = sturdy(flow.source(ORDERS, KEYS, inTopics, partitioning), ORDERS, inTopics)
                .process("stir-orders", new Stirring(rates, edition, true, guard, onInput));
        orders.sink(STIRRED, inTopics);
        if (adopts) {
            orders.sink(AdoptedTopic.NAME, value -> value, inTopics)
                    .timestamp(value -> value % 1_000_000)
                    .adopt();
        }
        if (service != null) {
            service.addTo(orders, inTopics);
        }
        if (hasExtras) {
            Baskets.addTo(orders, inTopics);
        }
        flow.leftJoin("billing", orders.byKey(VALUES), accounts, WholeJob::bill).sink(BILLED, inTopics);

        KeyedStream<String, Long> windows = orders.window(
                        "windows",
                        Windows.tumbling(Duration.ofMillis(WINDOW_MS)),
                        Aggregate.reduce(VALUES, WholeJob::stir))
                .map(Windowed::value);
        windows.sink(WINDOWS, inTopics);
        Aggregate<Long, Measures> sum = Aggregate.measuring(VALUES.type(), Measure.sum("sum", value -> value));
        windows.keyBy("groups", WholeJob::groupOf, KEYS, VALUES)
                .window("totals", Windows.tumbling(Duration.ofMillis(TOTAL_MS)), sum)
                .map(total -> total.value().exact("sum").longValue())
                .sink(TOTALS, inTopics);

        KeyedStream<String, Long> bridged = flow.bridge(
                PARCELS, KEYS, inTopics, BridgeTime.ownTimestamps(Duration.ofMillis(300), BridgeTime.Late.REJECT));
        KeyedStream<String, Long> parcels = sturdy(bridged, PARCELS, inTopics)
                .process("stir-parcels", new Stirring(rates, edition, true, guard, onInput));
        parcels.sink(SHIPPED, inTopics);

        KeyedStream<String, Long> merged = flow.merge(
                        "merging", KEYS, orders.by(WholeJob::groupOf, VALUES), parcels.by(WholeJob::groupOf, VALUES))
                .map(either -> switch (either) {
                    case Either.Left<Long, Long>(Long order) -> order;
                    case Either.Right<Long, Long>(Long parcel) -> parcel;
                })
                .process("stir-merged", new Stirring(rates, edition, false, guard, () -> {}));
        merged.sink(MERGED, inTopics);
        merged.mapWithKey(Map::entry)
                .sink(LATEST, Map.Entry::getValue, inTopics)
                .key(entry -> latestKeyOf(entry.getKey(), entry.getValue()), KEYS)
                .tombstoneIf(entry -> deletes(entry.getValue()))
                .compacted();
    }

    private KeyedStream<String, Long> sturdy(KeyedStream<String, Long> input, String topic, Codec<Long> codec) {
        return hasExtras ? Retries.divert(input, topic, codec) : input;
    }

    Graph graph() {
        Graph graph = Flow.graphOf(this, Map.of()).under(Rules.NEWEST);
        if (registry != null) {
            graph.schemas().readFrom(registry);
        }
        return graph;
    }

    /// Names an edition as a version of the job.
    static String idOf(int edition) {
        return ID_PREFIX + edition;
    }

    public static boolean isId(String id) {
        return id.startsWith(ID_PREFIX);
    }

    static int editionIn(String id) {
        return Integer.parseInt(id.substring(ID_PREFIX.length()));
    }

    /// The job's graph in the edition with this id.
    public static Graph editionOf(Graph first, String id) {
        int edition = editionIn(id);
        return new Graph(
                        first.name(),
                        first.nodes().stream()
                                .map(node -> node instanceof Node.Keyed keyed
                                                && (Object) keyed.function() instanceof Stirring old
                                        ? new Node.Keyed(keyed.id(), keyed.input(), keyed.name(), old.in(edition))
                                        : node)
                                .toList())
                .using(first.schemas());
    }

    static long stir(long hash, long more) {
        return ((hash * 31 + more) * 0x9e3779b97f4a7c15L) >>> 20;
    }

    static long step(long state, long value, long timeMs, long rates, int edition) {
        return stir(stir(stir(stir(state, value), timeMs), rates), edition);
    }

    static long sumOf(Map<String, Long> rows) {
        return rows.values().stream().mapToLong(Long::longValue).sum();
    }

    static long bill(Long value, @Nullable Long account) {
        return stir(value, requireNonNullElse(account, 0L));
    }

    static boolean setsTimer(long value) {
        return value % 3 == 0;
    }

    static String groupOf(long value) {
        return "g" + value % 3;
    }

    /// There are so many of these keys that a wrong value is seldom replaced before the run ends.
    static String latestKeyOf(String group, long value) {
        return group + "/" + value % 499;
    }

    static boolean deletes(long value) {
        return value % 5 == 0;
    }

    /// @param guard that of the simulator's thread, for which a second try runs on another
    private record Stirring(TableView<Long> rates, int edition, boolean hasTimers, Guard guard, Runnable onInput)
            implements KeyedFunction<String, Long, Long> {
        private static final ValueState<Long> SO_FAR = new ValueState<>("so-far", VALUES);

        @SuppressWarnings("unchecked")
        KeyedFunction<Object, Object, Object> in(int later) {
            return (KeyedFunction<Object, Object, Object>)
                    (Object) new Stirring(rates, later, hasTimers, guard, onInput);
        }

        @Override
        public List<State> states() {
            return List.of(SO_FAR);
        }

        @Override
        public void onEvent(Long value, Context<String, Long> context) {
            onInput.run();
            onTimer(value, context);
            if (value == THROWS) {
                throw new IllegalArgumentException("a bad value");
            }
            if (value == HANGS && guard.giveUp(new Hang("it hangs everywhere", ""))) {
                // The simulator's one thread has to go on. A failure of the machine leaves the input undecided.
                throw new OutOfMemoryError("Metaspace");
            }
            if (value < 0) {
                throw new NoClassDefFoundError("a class that is always missing");
            }
            if (hasTimers && setsTimer(value)) {
                context.setTimer(context.timeMs() + TIMER_MS, value);
            }
        }

        @Override
        public void onTimer(long tag, Context<String, Long> context) {
            long next = step(
                    requireNonNullElse(context.get(SO_FAR), 0L), tag, context.timeMs(), context.get(rates), edition);
            context.put(SO_FAR, next);
            context.emit(next);
        }
    }
}
