package dev.tidewater.api;

import static java.util.Objects.requireNonNull;

import dev.tidewater.internal.graph.Leap;
import dev.tidewater.internal.graph.OwnTimers;
import dev.tidewater.internal.graph.Settled;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/// Windows or sessions that give all their values. It wraps the ordinary operator, whose total is only the newest few
/// values. Older ones lie in pages, which are written once and read once, so the whole takes linear time.
///
/// @param <W> the wrapped operator's class
final class Collecting<
                K,
                V,
                W extends KeyedFunction<K, Collecting.Arrival<V>, Windowed<Collecting.Pile>> & Settled & OwnTimers>
        implements KeyedFunction<K, V, Windowed<List<V>>>, Settled, OwnTimers {
    /// Each value rewrites up to this much, and each page costs a cell.
    private static final int PAGE_BYTES = 1_024;

    /// A value on its way to its windows, with the means to store pages.
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Arrival<V>(V value, byte[] bytes, Context<?, ?> context) {}

    /// The values of one window. Its pages and its tail together are the bytes of their list.
    ///
    /// @param ticket names its pages among the key's, if it has any
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Pile(long ticket, long pages, byte[] tail) {}

    private static final Pile EMPTY = new Pile(0, 0, new byte[0]);

    private final Codec<List<V>> values;
    /// Hands out the tickets.
    private final Shelf<Long> piles = new Shelf<>("piles", Codecs.longs());
    /// By ticket and number.
    private final MapState<Stamped<Long>, byte[]> pages =
            new MapState<>("pages", Stamped.codec(Codecs.longs()), Codecs.bytes());

    private final W windowing;

    Collecting(Codec<V> codec, Function<Aggregate<Arrival<V>, Pile>, W> operator) {
        this.values = Codecs.listOf(codec).forUse(Use.STORED);
        Codec<Pile> totals = Codecs.mapped(
                Stamped.codec(Stamped.codec(new Undecoded(values))),
                stored -> new Pile(
                        stored.stamp(), stored.value().stamp(), stored.value().value()),
                pile -> new Stamped<>(pile.ticket, new Stamped<>(pile.pages, pile.tail)));
        this.windowing = operator.apply(new Aggregate<>(totals, first -> add(EMPTY, first), this::add));
    }

    /// Bytes with the form of what they hold, so that an upgrade notices a change to the values' class.
    private record Undecoded(Codec<?> held) implements Codec<byte[]> {
        @Override
        public String type() {
            return held.type();
        }

        @Override
        public Form storedForm() {
            return Form.of(held);
        }

        @Override
        public void encode(byte[] bytes, ByteWriter out) {
            out.putBytes(bytes);
        }

        @Override
        public byte[] decode(byte[] bytes, int offset, int length) {
            return Codecs.bytes().decode(bytes, offset, length);
        }
    }

    private Pile add(Pile pile, Arrival<V> next) {
        ByteWriter tail = new ByteWriter();
        tail.putBytes(pile.tail);
        tail.putBytes(next.bytes);
        if (tail.length() < PAGE_BYTES) {
            return new Pile(pile.ticket, pile.pages, tail.toArray());
        }
        long ticket = pile.pages == 0 ? piles.add(next.context, 0L) : pile.ticket;
        next.context.put(pages, new Stamped<>(ticket, pile.pages), tail.toArray());
        return new Pile(ticket, pile.pages + 1, EMPTY.tail);
    }

    private List<V> take(Pile pile, Context<?, ?> context) {
        for (long page = 0; page < pile.pages; page++) {
            context.expect(pages, new Stamped<>(pile.ticket, page));
        }
        ByteWriter all = new ByteWriter();
        for (long page = 0; page < pile.pages; page++) {
            all.putBytes(requireNonNull(context.get(pages, new Stamped<>(pile.ticket, page))));
        }
        all.putBytes(pile.tail);
        for (long page = 0; page < pile.pages; page++) {
            context.remove(pages, new Stamped<>(pile.ticket, page));
        }
        if (pile.pages > 0) {
            piles.remove(context, pile.ticket);
        }
        return values.decode(all.array(), 0, all.length());
    }

    @Override
    public List<State> states() {
        return Stream.of(windowing.states(), List.<State>of(pages), piles.states())
                .flatMap(List::stream)
                .toList();
    }

    @Override
    public Map<String, String> settings() {
        return windowing.settings();
    }

    @Override
    public void onEvent(V value, Context<K, Windowed<List<V>>> context) {
        windowing.onEvent(new Arrival<>(value, Codecs.encode(values, List.of(value)), context), viewOf(context));
    }

    @Override
    public void onTimer(long tag, Context<K, Windowed<List<V>>> context) {
        windowing.onTimer(tag, viewOf(context));
    }

    private Context<K, Windowed<Pile>> viewOf(Context<K, Windowed<List<V>>> context) {
        return new ForwardingContext<>(context) {
            @Override
            public void emit(Windowed<Pile> closed) {
                context.emit(new Windowed<>(
                        closed.startMs(), closed.endMs(), closed.timeMs(), take(closed.value(), context)));
            }
        };
    }

    @Override
    public long timerWithout(Leap leap, long timeMs, long tag) {
        return windowing.timerWithout(leap, timeMs, tag);
    }

    @Override
    public byte[] valueWithout(Leap leap, String state, byte[] entry, byte[] value) {
        return windowing.states().stream().anyMatch(own -> own.name().equals(state))
                ? windowing.valueWithout(leap, state, entry, value)
                : value;
    }
}
