package dev.tidewater.api;

import dev.tidewater.internal.graph.Rules;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/// Keeps the greatest values, and of those with equal ids only the greatest. One that has dropped out can never
/// return, so the list is all that has to be stored.
///
/// In a [StoredList], a value that does not enter decodes only the last element. One that does decodes about the
/// logarithm of their number, or all if there are ids. See `journal/top.md`.
///
/// @param entering gives a value as it is to be compared
record Ranking<V>(
        int count, Comparator<? super V> order, @Nullable Function<V, ?> id, UnaryOperator<V> entering)
        implements BiFunction<List<V>, V, List<V>> {
    Ranking {
        if (count < 1) {
            throw new IllegalArgumentException("a top " + count + " holds nothing: ask for 1 or more");
        }
    }

    /// Gives a value as state would give it back, since its id may not equal itself across that. Avro turns a `String`
    /// into a `Utf8`.
    static <V> UnaryOperator<V> asStored(Codec<V> codec) {
        Codec<V> stored = codec.forUse(Use.STORED);
        return Rules.ofCaller() < Rules.SIXTH
                ? value -> value
                : value -> Codecs.decode(stored, Codecs.encode(stored, value));
    }

    Aggregate<V, List<V>> aggregate(Codec<V> codec) {
        return new Aggregate<>(
                Codecs.listOf(codec), value -> merge(List.of(), List.of(entering.apply(value))), this, this::merge);
    }

    /// The codec with which a window is to read and write an aggregate's total. What it decodes must go through
    /// [#finish] before a job sees it.
    @SuppressWarnings("unchecked") // The total of a list's codec is a list.
    static <A> Codec<A> codecOfOpen(Aggregate<?, A> aggregate) {
        Codec<A> stored = aggregate.codec().forUse(Use.STORED);
        return aggregate.add() instanceof Ranking<?>
                        && stored instanceof ListCodec<?> list
                        && Rules.ofCaller() >= Rules.SEVENTH
                ? (Codec<A>) new StoredList.Lazy<>(list)
                : stored;
    }

    /// Gives an ordinary list for such a total. An upgrade may have changed the order since its window opened.
    @SuppressWarnings("unchecked") // See codecOfOpen.
    static <V, A> A finish(Aggregate<V, A> aggregate, A total) {
        return (A) ((Ranking<V>) aggregate.add()).merge((List<V>) total, List.of());
    }

    @Override
    public List<V> apply(List<V> top, V value) {
        boolean mayEnter = top.size() < count || order.compare(value, top.getLast()) > 0;
        if (top instanceof StoredList<V> stored && top.size() <= count) {
            return mayEnter ? insert(stored, entering.apply(value)) : top;
        }
        return merge(top, List.of(mayEnter ? entering.apply(value) : value));
    }

    private List<V> insert(StoredList<V> top, V value) {
        int place = 0;
        for (int end = top.size(); place < end; ) {
            int middle = (place + end) >>> 1;
            if (order.compare(value, top.get(middle)) > 0) {
                end = middle;
            } else {
                place = middle + 1;
            }
        }
        int dropped = Math.min(indexOfId(top, value), count - 1);
        return dropped < place ? top : top.with(place, value, dropped);
    }

    /// The list's size if no element has the value's id.
    private int indexOfId(List<V> top, V value) {
        if (id == null) {
            return top.size();
        }
        Object own = id.apply(value);
        int index = 0;
        while (index < top.size() && !Objects.equals(own, id.apply(top.get(index)))) {
            index++;
        }
        return index;
    }

    private List<V> merge(List<V> earlier, List<V> later) {
        List<V> all = new ArrayList<>(earlier);
        all.addAll(later);
        all.sort(order.reversed());
        Set<Object> ids = new HashSet<>();
        List<V> top = new ArrayList<>();
        for (V value : all) {
            if (top.size() < count && (id == null || ids.add(id.apply(value)))) {
                top.add(value);
            }
        }
        return top;
    }
}
