package dev.tidewater.api;

import dev.tidewater.api.graph.Rules;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/// Keeps the greatest values, and of those with equal ids only the greatest. One that has dropped out can never
/// return, so the list is all that has to be stored.
record Ranking<V>(int count, Comparator<? super V> order, Function<V, ?> id) {
    Ranking {
        if (count < 1) {
            throw new IllegalArgumentException("a top " + count + " holds nothing: ask for 1 or more");
        }
    }

    /// Compares each new value as state would give it back, since its id may not equal itself across that. Avro turns
    /// a `String` into a `Utf8`.
    Aggregate<V, List<V>> aggregateAsStored(Codec<V> codec) {
        Codec<V> stored = codec.forUse(Use.STORED);
        return Rules.ofCaller() < Rules.SIXTH
                ? aggregate(codec, value -> value)
                : aggregate(codec, value -> Codecs.decode(stored, Codecs.encode(stored, value)));
    }

    Aggregate<V, List<V>> aggregate(Codec<V> codec, UnaryOperator<V> entering) {
        return new Aggregate<>(
                Codecs.listOf(codec),
                value -> merge(List.of(), List.of(entering.apply(value))),
                (top, value) -> merge(top, List.of(mayEnter(value, top) ? entering.apply(value) : value)),
                this::merge);
    }

    private boolean mayEnter(V value, List<V> top) {
        return top.size() < count || order.compare(value, top.getLast()) > 0;
    }

    private List<V> merge(List<V> earlier, List<V> later) {
        List<V> all = new ArrayList<>(earlier);
        all.addAll(later);
        all.sort(order.reversed());
        Set<Object> ids = new HashSet<>();
        List<V> top = new ArrayList<>();
        for (V value : all) {
            if (top.size() < count && ids.add(id.apply(value))) {
                top.add(value);
            }
        }
        return top;
    }
}
