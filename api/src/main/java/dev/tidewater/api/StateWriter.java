package dev.tidewater.api;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
/// Takes the state of a savepoint that a [StateTable] writes. An operator is named as in [KeyedStream#process].

public interface StateWriter {
    /// Has `writer` put a key's values and set its timers, as the operator's function would just before the savepoint's
    /// time. It cannot emit. Write each key of an operator only once.
    <K> void write(String operator, K key, Consumer<Context<K, Void>> writer);

    /// Takes some of an operator's keys out of the savepoint that this one is made from, and returns them in memory.
    /// All that is not taken is copied as it is.
    <K> List<Saved<K>> take(String operator, Predicate<K> which);

    /// All that an operator had for one key.
    interface Saved<K> {
        K key();

        <T> @Nullable T get(ValueState<T> state);

        <M, T> Map<M, T> entries(MapState<M, T> state);

        <M extends Comparable<? super M>, T> Iterable<Map.Entry<M, T>> entries(SortedMapState<M, T> state);

        <T> List<T> elements(ListState<T> state);

        /// Those that the operator's function has set, and not deleted.
        List<Timer> timers();

        /// Those from [Context#setTimeout], which [#timers] leaves out.
        List<Timer> timeouts();
    }

    /// A timer that has yet to fire.
    record Timer(long timeMs, long tag) {}
}
