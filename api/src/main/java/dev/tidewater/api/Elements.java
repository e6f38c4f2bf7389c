package dev.tidewater.api;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tidewater.api.ListState.Span;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// What the key in hand has in a [ListState], oldest first. It is valid for as long as the [Context] that gave it.
///
/// A call on one element takes the same time however long the list is. Elements are read as a loop reaches them. A
/// loop may change the list, but need not meet the elements that it adds. An empty list leaves no state.
public final class Elements<T> implements Iterable<T> {
    private final Context<?, ?> context;
    private final ListState<T> state;

    Elements(ListState<T> state, Context<?, ?> context) {
        this.context = context;
        this.state = state;
    }

    public void add(T value) {
        addAll(List.of(value));
    }

    public void addAll(Iterable<? extends T> values) {
        Span before = stored();
        long end = before.end();
        for (T value : values) {
            context.put(state.stored(), end++, requireNonNull(value, "an element is null"));
        }
        if (end != before.end()) {
            keep(before.first(), end);
        }
    }

    public long size() {
        Span live = live();
        return live.end() - live.first();
    }

    public boolean isEmpty() {
        return size() == 0;
    }

    /// The oldest element has the index 0.
    public T get(long index) {
        Span live = live();
        return at(live.first() + Objects.checkIndex(index, live.end() - live.first()));
    }

    public T getFirst() {
        return at(filled().first());
    }

    public T getLast() {
        return at(filled().end() - 1);
    }

    public T removeFirst() {
        Span live = filled();
        keep(live.first() + 1, live.end());
        return take(live.first());
    }

    public T removeLast() {
        Span live = filled();
        keep(live.first(), live.end() - 1);
        return take(live.end() - 1);
    }

    /// Removes all elements, without reading them.
    public void clear() {
        Span live = live();
        for (long number = live.first(); number < live.end(); number++) {
            context.remove(state.stored(), number);
        }
        context.remove(state.span);
    }

    /// A copy of all elements, which may be kept or emitted.
    public List<T> toList() {
        List<T> all = new ArrayList<>();
        forEach(all::add);
        return all;
    }

    @Override
    public Iterator<T> iterator() {
        return new Walk(live());
    }

    private T at(long number) {
        return requireNonNull(context.get(state.stored(), number));
    }

    private T take(long number) {
        T value = at(number);
        context.remove(state.stored(), number);
        return value;
    }

    private void keep(long first, long end) {
        if (first == end) {
            context.remove(state.span);
        } else {
            context.put(state.span, new Span(first, end));
        }
    }

    private Span stored() {
        return requireNonNullElse(context.get(state.span), Span.NONE);
    }

    private Span filled() {
        Span live = live();
        if (live.first() == live.end()) {
            throw new NoSuchElementException("the list '" + state.name() + "' is empty");
        }
        return live;
    }

    /// A time to live takes elements without changing the span. It takes the oldest first.
    private Span live() {
        Span span = stored();
        if (span.first() == span.end() || has(span.first())) {
            return span;
        }
        long gone = span.first();
        long first = span.end();
        while (first - gone > 1) {
            long middle = (gone + first) >>> 1;
            if (has(middle)) {
                first = middle;
            } else {
                gone = middle;
            }
        }
        keep(first, span.end());
        return new Span(first, span.end());
    }

    private boolean has(long number) {
        return context.get(state.undecoded, number) != null;
    }

    /// Announces as many elements as it has passed, so a call is stopped for cold ones only a logarithmic number of
    /// times.
    private final class Walk implements Iterator<T> {
        private final Span span;
        private long next;
        private long expected;
        private @Nullable T found;

        Walk(Span span) {
            this.span = span;
            this.next = span.first();
            this.expected = span.first() + 1;
        }

        @Override
        public boolean hasNext() {
            for (; found == null && next < span.end(); next++) {
                if (next == expected) {
                    for (long to = Math.min(span.end(), 2 * next - span.first() + 8); expected < to; expected++) {
                        context.expect(state.stored(), expected);
                    }
                }
                found = context.get(state.stored(), next);
            }
            return found != null;
        }

        @Override
        public T next() {
            if (!hasNext()) {
                throw new NoSuchElementException();
            }
            T value = requireNonNull(found);
            found = null;
            return value;
        }
    }
}
