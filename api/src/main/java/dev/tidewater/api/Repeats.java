package dev.tidewater.api;

import static java.util.Objects.requireNonNull;

import dev.tidewater.internal.graph.Leap;
import dev.tidewater.internal.graph.OwnTimers;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/// Passes a value unless one with its id has passed within the interval. Each remembered id has one timer, whose tag
/// is the id's ticket.
///
/// It stores when an id passed, not when to forget it, so an upgrade's new interval holds for remembered ids too.
final class Repeats<K, V, I> implements KeyedFunction<K, V, V>, OwnTimers {
    private final Function<V, I> idOf;
    private final long withinMs;
    private final MapState<I, Long> passedMs;
    private final Shelf<I> ids;

    Repeats(Function<V, I> idOf, Codec<I> idCodec, long withinMs) {
        this.idOf = idOf;
        this.withinMs = withinMs;
        this.passedMs = new MapState<>("passed", idCodec, Codecs.longs());
        this.ids = new Shelf<>("ids", idCodec);
    }

    @Override
    public List<State> states() {
        return Stream.concat(Stream.of(passedMs), ids.states().stream()).toList();
    }

    @Override
    public void onEvent(V value, Context<K, V> context) {
        I id = requireNonNull(idOf.apply(value), "an id is null");
        Long beforeMs = context.get(passedMs, id);
        if (beforeMs == null) {
            context.setTimer(context.timeMs() + withinMs, ids.add(context, id));
        } else if (context.timeMs() < beforeMs + withinMs) {
            return;
        }
        context.put(passedMs, id, context.timeMs());
        context.emit(value);
    }

    @Override
    public boolean emitsOnTimers() {
        return false;
    }

    @Override
    public byte[] valueWithout(Leap leap, String state, byte[] entry, byte[] value) {
        return state.equals(passedMs.name()) ? Leap.changed(passedMs.codec(), value, leap::pastMs) : value;
    }

    @Override
    public void onTimer(long ticket, Context<K, V> context) {
        I id = ids.get(context, ticket);
        long untilMs = requireNonNull(context.get(passedMs, id)) + withinMs;
        if (untilMs > context.timeMs()) {
            context.setTimer(untilMs, ticket);
        } else {
            context.remove(passedMs, id);
            ids.remove(context, ticket);
        }
    }
}
