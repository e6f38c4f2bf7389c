package dev.tidewater.api;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Values that a key keeps until a timer takes them. Each has a ticket, to use as that timer's tag.
///
/// Tickets count up from 0, and start again once the shelf is empty, when it leaves no state behind.
final class Shelf<T> {
    static final long NO_TICKET = -1;

    private record Tickets(long next, long held, long marked) {
        static final Tickets NONE = new Tickets(0, 0, NO_TICKET);

        private static final Codec<Tickets> UNMARKED = Codecs.mapped(
                Stamped.codec(Codecs.longs()),
                stored -> new Tickets(stored.stamp(), stored.value(), NO_TICKET),
                tickets -> new Stamped<>(tickets.next, tickets.held));

        /// A marked ticket follows the counts, and leaves their form as it is.
        static final Codec<Tickets> CODEC = new Codec<>() {
            @Override
            public String type() {
                return UNMARKED.type();
            }

            @Override
            public Form storedForm() {
                return UNMARKED.storedForm();
            }

            @Override
            public void encode(Tickets tickets, ByteWriter out) {
                out.putLong(tickets.next);
                out.putLong(tickets.held);
                if (tickets.marked != NO_TICKET) {
                    out.putLong(tickets.marked);
                }
            }

            @Override
            public Tickets decode(byte[] bytes, int offset, int length) {
                ByteBuffer in = ByteBuffer.wrap(bytes, offset, length);
                return new Tickets(in.getLong(), in.getLong(), in.hasRemaining() ? in.getLong() : NO_TICKET);
            }
        };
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
        context.put(tickets, new Tickets(before.next + 1, before.held + 1, before.marked));
        return before.next;
    }

    /// Replaces the value of a ticket that it holds.
    void put(Context<?, ?> context, long ticket, T value) {
        context.put(values, ticket, value);
    }

    /// The one ticket that its user has singled out, or [#NO_TICKET].
    long marked(Context<?, ?> context) {
        return requireNonNullElse(context.get(tickets), Tickets.NONE).marked;
    }

    /// It must hold some value.
    void mark(Context<?, ?> context, long ticket) {
        Tickets before = requireNonNull(context.get(tickets));
        context.put(tickets, new Tickets(before.next, before.held, ticket));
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
            context.put(tickets, new Tickets(before.next, before.held - 1, before.marked));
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
