package dev.tidewater.api;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// What the key in hand has in a [SortedMapState]. It is valid for as long as the [Context] that gave it.
///
/// Adding, removing or seeking an entry takes logarithmic time. Entries are read as a loop reaches them, so one that
/// stops early pays for no others. A loop may change the map, but need not meet the entries that it adds.
public final class SortedEntries<M extends Comparable<? super M>, T> implements Iterable<Map.Entry<M, T>> {
    private final Context<?, ?> context;
    private final SortedMapState<M, T> state;
    private final KeyIndex<M> index;

    SortedEntries(SortedMapState<M, T> state, Context<?, ?> context) {
        this.context = context;
        this.state = state;
        this.index = new KeyIndex<>(state.pages, state.keyCodec(), context);
    }

    public @Nullable T get(M key) {
        return context.get(state.stored(), key);
    }

    public boolean containsKey(M key) {
        return context.get(state.undecoded, key) != null;
    }

    public void put(M key, T value) {
        if (!containsKey(key)) {
            index.add(key);
        }
        context.put(state.stored(), key, value);
    }

    public void remove(M key) {
        if (containsKey(key)) {
            index.remove(key);
            context.remove(state.stored(), key);
        }
    }

    public boolean isEmpty() {
        return !iterator().hasNext();
    }

    /// Removes all entries, without reading their values.
    public void clear() {
        index.clear(key -> context.remove(state.stored(), key));
    }

    /// All entries, from the least key upwards.
    @Override
    public Iterator<Map.Entry<M, T>> iterator() {
        return new Walk(null, true, _ -> true);
    }

    /// The entries from `from` until just before `to`.
    public Iterable<Map.Entry<M, T>> between(M from, M to) {
        return () -> new Walk(requireNonNull(from), true, key -> key.compareTo(to) < 0);
    }

    /// The entries with this key or a greater one, upwards.
    public Iterable<Map.Entry<M, T>> from(M key) {
        return () -> new Walk(requireNonNull(key), true, _ -> true);
    }

    /// All entries, from the greatest key downwards.
    public Iterable<Map.Entry<M, T>> descending() {
        return () -> new Walk(null, false, _ -> true);
    }

    /// The entries with this key or a lesser one, downwards.
    public Iterable<Map.Entry<M, T>> descendingFrom(M key) {
        return () -> new Walk(requireNonNull(key), false, _ -> true);
    }

    /// Takes a page's keys at a time, and seeks each page anew, since the loop may have changed the index.
    private final class Walk implements Iterator<Map.Entry<M, T>> {
        private final boolean ascending;
        private final Predicate<M> isWanted;
        private @Nullable M position;
        private boolean hasBegun;
        private Iterator<M> keys = Collections.emptyIterator();
        private Map.@Nullable Entry<M, T> found;

        Walk(@Nullable M from, boolean ascending, Predicate<M> isWanted) {
            this.position = from;
            this.ascending = ascending;
            this.isWanted = isWanted;
        }

        @Override
        public boolean hasNext() {
            while (found == null && (keys.hasNext() || turnPage())) {
                M key = keys.next();
                T value = get(key);
                found = value == null ? null : Map.entry(key, value);
            }
            return found != null;
        }

        private boolean turnPage() {
            List<M> page = index.beyond(position, !hasBegun, ascending).stream()
                    .takeWhile(isWanted)
                    .toList();
            if (page.isEmpty()) {
                return false;
            }
            if (hasBegun) {
                // A loop that has come this far is a scan, so its entries are fetched together.
                page.forEach(key -> context.expect(state.stored(), key));
            }
            hasBegun = true;
            position = Codecs.decode(state.keyCodec(), Codecs.encode(state.keyCodec(), page.getLast()));
            keys = page.iterator();
            return true;
        }

        @Override
        public Map.Entry<M, T> next() {
            if (!hasNext()) {
                throw new NoSuchElementException();
            }
            Map.Entry<M, T> entry = requireNonNull(found);
            found = null;
            return entry;
        }
    }
}
