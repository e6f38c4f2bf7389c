package dev.tidewater.testkit.workload;

import static java.util.Objects.requireNonNullElse;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.BridgeTime;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.MapState;
import dev.tidewater.api.Ordered;
import dev.tidewater.api.Params;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.Windowed;
import dev.tidewater.api.Windows;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/// Uses every operator of the library. Totals are hashes, so a value that is lost, doubled or out of order shows.
///
/// ```
/// orders ─ dropRepeats ─┬─► passed
///                       ├─ orderBy ─┬─ sessions ─► sessions
///                       │           └─► late
///                       ├─ sliding window, by own time ─► windows
///                       ├─ expiring state ─► visits
///                       └─────────┐
/// parcels (bridged) ─ dropRepeats ┴─ join ─┬─► pairs
///                                          └─ keyBy ─ tumbling window ─► regions
/// ```
/// Every interval is a few times the parameter `unit`. Each visit keeps `padding` bytes for `life`, with which the
/// state can be made larger than memory. With `baskets=1`, the orders go to [Baskets] too.
public final class OperatorsJob implements Job {
    public static final String NAME = "operators";
    public static final String PARCELS = "parcels";
    public static final String PASSED = "operators.passed";

    /// An existing topic, which gets the same as [#PASSED] if the parameter `adopts` is 1.
    public static final String ADOPTED = "deliveries";

    public static final String REGIONS = "operators.regions";

    private static final int ID_BITS = 8;
    /// What a deleted parcel reads as.
    private static final long DELETED = 0;

    static final Codec<String> KEYS = Codecs.strings();
    static final Codec<Long> VALUES = Codecs.longs();
    private static final Aggregate<Long, Long> HASH = Aggregate.reduce(VALUES, OperatorsJob::stir);

    /// An order or a parcel.
    ///
    /// @param id less than 256
    public static byte[] value(long ownTimeMs, int id) {
        return Codecs.encode(VALUES, ownTimeMs << ID_BITS | id);
    }

    /// The own time of a value that came in, or was written to [#PASSED].
    public static long ownTimeMs(byte[] value) {
        return timeOf(Codecs.decode(VALUES, value));
    }

    static long timeOf(long value) {
        return value >> ID_BITS;
    }

    static int idOf(long value) {
        return (int) value & (1 << ID_BITS) - 1;
    }

    @Override
    public String name() {
        return NAME;
    }

    @Override
    public void define(Flow flow, Params params) {
        Duration unit = params.duration("unit", Duration.ofSeconds(1));
        Duration life = params.duration("life", unit.multipliedBy(5));
        Visits visits = new Visits(Math.toIntExact(params.integer("padding", 0)));

        KeyedStream<String, Long> orders = flow.source("operators.orders", KEYS, VALUES)
                .dropRepeats("new-orders", OperatorsJob::idOf, Codecs.ints(), unit.multipliedBy(3));
        orders.sink(PASSED, VALUES);
        if (params.integer("adopts", 0) > 0) {
            orders.sink(ADOPTED, value -> value, VALUES)
                    .timestamp(OperatorsJob::timeOf)
                    .adopt();
        }
        if (params.integer("baskets", 0) > 0) {
            Baskets.addTo(orders, VALUES);
        }
        Ordered<String, Long> ordered = orders.orderBy("by-time", OperatorsJob::timeOf, unit.multipliedBy(2), VALUES);
        ordered.late().sink("operators.late", VALUES);
        ordered.inOrder()
                .sessions("sessions", unit, HASH)
                .map(OperatorsJob::sum)
                .sink("operators.sessions", VALUES);
        Windows<Long> sliding = Windows.sliding(unit.multipliedBy(2), unit).byOwnTime(OperatorsJob::timeOf, unit);
        orders.window("windows", sliding, HASH).map(OperatorsJob::sum).sink("operators.windows", VALUES);
        orders.process("visits", visits, Visits.SHOPS.expiresAfter(life), Visits.TRAIL.expiresAfter(unit))
                .sink("operators.visits", VALUES);

        KeyedStream<String, Long> parcels = flow.bridge(
                        PARCELS,
                        KEYS,
                        VALUES,
                        BridgeTime.ownTimestamps(Duration.ofMillis(250), BridgeTime.Late.COUNT_ON_ARRIVAL),
                        _ -> DELETED)
                .dropRepeats("new-parcels", OperatorsJob::idOf, Codecs.ints(), unit);
        KeyedStream<String, Long> pairs = flow.join(
                        "shipping", KEYS, orders.byKey(VALUES), parcels.byKey(VALUES), unit.multipliedBy(4))
                .map(pair -> stir(pair.left(), pair.right()));
        pairs.sink("operators.pairs", VALUES);
        pairs.keyBy("by-region", pair -> "r" + idOf(pair) % 16, KEYS, VALUES)
                .window("regions", Windows.tumbling(unit), HASH)
                .map(OperatorsJob::sum)
                .sink(REGIONS, VALUES);
    }

    /// Rejects a result now and then, after which its operator must carry on.
    static long sum(Windowed<Long> result) {
        long hash = stir(stir(result.startMs(), result.endMs()), result.value());
        if (idOf(hash) < 4) {
            throw new IllegalArgumentException("an unlucky hash");
        }
        return hash;
    }

    static long stir(long hash, long more) {
        long product = (hash * 31 + more) * 0x9e3779b97f4a7c15L;
        return product ^ (product >>> 29);
    }

    /// Gives a hash of the key's recent values, and of the last one with the same id.
    private record Visits(int padding) implements KeyedFunction<String, Long, Long> {
        static final MapState<Integer, byte[]> SHOPS = new MapState<>("shops", Codecs.ints(), Codecs.bytes());
        static final ValueState<Long> TRAIL = new ValueState<>("trail", VALUES);

        @Override
        public List<State> states() {
            return List.of(SHOPS, TRAIL);
        }

        @Override
        public void onEvent(Long value, Context<String, Long> context) {
            byte[] before = context.get(SHOPS, idOf(value));
            long trail = stir(requireNonNullElse(context.get(TRAIL), 0L), value);
            context.put(TRAIL, trail);
            if (idOf(trail) < 32) {
                context.remove(SHOPS, idOf(value));
            } else {
                byte[] note = new byte[Long.BYTES + padding];
                new Random(trail).nextBytes(note);
                context.put(SHOPS, idOf(value), note);
            }
            context.emit(
                    before == null ? trail : stir(trail, ByteBuffer.wrap(before).getLong(padding)));
        }
    }
}
