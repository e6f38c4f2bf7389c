package dev.tidewater.sim.workload;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.MapState;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.internal.graph.CausedBy;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.sim.world.Dice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A job in which any lost, doubled or reordered step changes all of its key's later output.
///
/// ```
/// order.in ── mix ─┬─ mix ─┬─► order.first
///                  │       └──────────────────────┐
///                  ├─ by group ─ mix ─┬───────────┴─ by region ─ mix ─► order.third
/// outside ─── mix ─┤                  └─► order.second
///                  └─► order.bridged
/// order.in ── by chance ─► order.untimed
/// order.in ── mix ─┬─ from events ─► order.events
///                  └─ from timers ─► order.timers
/// ```
/// No timer feeds the last exchange, so its frontier runs ahead of timers that events have passed.
final class OrderJob {
    static final String BRIDGED = "outside";

    private OrderJob() {}

    static Graph graph() {
        Codec<Object> keys = erase(Codecs.strings());
        Codec<Object> values = erase(Codecs.longs());
        return new Graph(
                "order",
                List.of(
                        new Node.Source(0, "order.in", null, keys, values),
                        new Node.Keyed(1, 0, "first", new Mix()),
                        new Node.Keyed(2, 1, "again", new Mix()),
                        new Node.Sink(3, 2, "order.first", values),
                        new Node.Source(4, "order.bridge." + BRIDGED, BRIDGED, keys, values),
                        new Node.Keyed(5, 4, "bridged", new Mix()),
                        new Node.Sink(6, 5, "order.bridged", values),
                        new Node.Exchange(7, List.of(feed(1, 5), feed(5, 5)), "groups", keys, values),
                        new Node.Keyed(8, 7, "second", new Mix()),
                        new Node.Sink(9, 8, "order.second", values),
                        new Node.Exchange(10, List.of(feed(2, 3), feed(8, 3)), "regions", keys, values),
                        new Node.Keyed(11, 10, "third", new Mix()),
                        new Node.Sink(12, 11, "order.third", values),
                        new Node.Exchange(13, List.of(feed(0, 3)), "untimed", keys, values),
                        new Node.Sink(14, 13, "order.untimed", values),
                        new Node.Keyed(15, 0, "split", new Mix()),
                        new Node.Transform(16, 15, CausedBy.EVENTS),
                        new Node.Sink(17, 16, "order.events", values),
                        new Node.Transform(18, 15, CausedBy.TIMERS),
                        new Node.Sink(19, 18, "order.timers", values)));
    }

    static byte[] value(Dice dice, long wallMs) {
        return Codecs.encode(Codecs.longs(), dice.anyLong() ^ wallMs);
    }

    static Node.Feed feed(int input, int keys) {
        return new Node.Feed(input, value -> "g".repeat(1 + draw((Long) value, 0, 2)) + draw((Long) value, 1, keys));
    }

    /// One of eight independent numbers that a hash holds.
    private static int draw(long hash, int which, int bound) {
        return (int) (hash >>> (8 * which) & 0xff) % bound;
    }

    @SuppressWarnings("unchecked")
    static Codec<Object> erase(Codec<?> codec) {
        return (Codec<Object>) codec;
    }

    /// Folds all that happens to a key into a hash, which decides what happens next.
    static final class Mix implements KeyedFunction<Object, Object, Object> {
        private static final ValueState<Long> HASH = new ValueState<>("hash", Codecs.longs());
        private static final MapState<Integer, Long> NOTES = new MapState<>("notes", Codecs.ints(), Codecs.longs());

        @Override
        public List<State> states() {
            return List.of(HASH, NOTES);
        }

        @Override
        public void onEvent(Object value, Context<Object, Object> context) {
            step((Long) value, 4, context);
        }

        @Override
        public void onTimer(long tag, Context<Object, Object> context) {
            step(tag, 0, context);
            if (tag > 0) {
                context.setTimer(context.timeMs() + 1, -tag);
            }
        }

        private static void step(long input, int timerOdds, Context<Object, Object> context) {
            int entry = draw(input, 2, 3);
            long hash = stir(stir(stir(input, context.timeMs()), context.get(HASH)), context.get(NOTES, entry));
            context.put(HASH, hash);
            if (draw(hash, 3, 3) == 0) {
                context.remove(NOTES, entry);
            } else {
                context.put(NOTES, entry, hash);
            }
            for (int i = 0; i < List.of(0, 0, 1, 1, 2).get(draw(hash, 4, 5)); i++) {
                context.emit(stir(hash, (long) i));
            }
            if (timerOdds > 0 && draw(hash, 5, timerOdds) == 0) {
                // A coarse grid makes timers coincide with each other.
                context.setTimer((context.timeMs() / 50 + 1 + draw(hash, 6, 8)) * 50, draw(hash, 2, 3) - 1L);
            }
            if (draw(hash, 7, 32) == 0) {
                throw new IllegalArgumentException("an unlucky hash");
            }
        }

        private static long stir(long hash, @Nullable Long more) {
            long product = (hash ^ (more == null ? 1 : more * 31)) * 0x9e3779b97f4a7c15L;
            return product ^ (product >>> 29);
        }
    }
}
