package dev.tidewater.api;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/// Keeps the greatest values, and of those with equal ids only the greatest. One that has dropped out can never
/// return, so the list is all that has to be stored.
record Ranking<V>(int count, Comparator<? super V> order, Function<V, ?> id) {
    Ranking {
        if (count < 1) {
            throw new IllegalArgumentException("a top " + count + " holds nothing: ask for 1 or more");
        }
    }

    Aggregate<V, List<V>> aggregate(Codec<V> codec) {
        return new Aggregate<>(
                Codecs.listOf(codec),
                value -> merge(List.of(), List.of(value)),
                (top, value) -> merge(top, List.of(value)),
                this::merge);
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
