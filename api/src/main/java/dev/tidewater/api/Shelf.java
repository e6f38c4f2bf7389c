package dev.tidewater.api;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Values that a key keeps until a timer takes them. Each has a ticket, to use as that timer's tag.
///
/// Tickets count up from 0, and start again once the shelf is empty, when it leaves no state behind.
final class Shelf<T> {
    private record Tickets(long next, long held) {
        static final Tickets NONE = new Tickets(0, 0);
        static final Codec<Tickets> CODEC = Codecs.mapped(
                Stamped.codec(Codecs.longs()),
                stored -> new Tickets(stored.stamp(), stored.value()),
                tickets -> new Stamped<>(tickets.next, tickets.held));
    }

    private final ValueState<Tickets> tickets;
    private final MapState<Long, T> values;

    Shelf(String name, Codec<T> codec) {
        tickets = new ValueState<>(name + "-tickets", Tickets.CODEC);
        values = new MapState<>(name, Codecs.longs(), codec);
    }

    List<State> states() {
        return List.of(tickets, values);
    }

    long add(Context<?, ?> context, T value) {
        Tickets before = requireNonNullElse(context.get(tickets), Tickets.NONE);
        context.put(values, before.next, value);
        context.put(tickets, new Tickets(before.next + 1, before.held + 1));
        return before.next;
    }

    T get(Context<?, ?> context, long ticket) {
        return requireNonNull(context.get(values, ticket));
    }

    @Nullable
    T find(Context<?, ?> context, long ticket) {
        return context.get(values, ticket);
    }

    void remove(Context<?, ?> context, long ticket) {
        Tickets before = requireNonNull(context.get(tickets));
        context.remove(values, ticket);
        if (before.held == 1) {
            context.remove(tickets);
        } else {
            context.put(tickets, new Tickets(before.next, before.held - 1));
        }
    }

    /// Visits the values, oldest first. Its cost follows the distance from the oldest ticket to the newest.
    void forEach(Context<?, ?> context, Consumer<T> visitor) {
        Tickets now = requireNonNullElse(context.get(tickets), Tickets.NONE);
        for (long ticket = now.next - 1; now.held > 1 && ticket >= now.next - now.held; ticket--) {
            context.expect(values, ticket);
        }
        List<T> newestFirst = new ArrayList<>();
        for (long ticket = now.next - 1; newestFirst.size() < now.held; ticket--) {
            T value = context.get(values, ticket);
            if (value != null) {
                newestFirst.add(value);
            }
        }
        newestFirst.reversed().forEach(visitor);
    }
}
