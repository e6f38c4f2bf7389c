package dev.tidewater.api;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/// The key in hand, with its state, timers and output. Valid only during the call that it is passed to.
///
/// A value that was read is a copy: changing it has no effect until it is put back.
public interface Context<K, O> {
    K key();

    /// The logical time of the event or timer in hand.
    long timeMs();

    /// Runs the stream's readers on a value. The value is as it was when this returns, whatever they do to it.
    void emit(O value);

    /// Asks for [KeyedFunction#onTimer] at `timeMs`, which must be later than [#timeMs]. Setting the same time and
    /// tag again changes nothing. A key's timers for one time fire in order of their tags.
    void setTimer(long timeMs, long tag);

    /// Keeps a timer from firing, unless it is set again. It does nothing if there is none, or if `timeMs` is not later
    /// than [#timeMs]. The function must list [Timers#DELETABLE] in its states.
    ///
    /// A deleted timer takes room until its time. For one that each event puts off, use [#setTimeout].
    default void deleteTimer(long timeMs, long tag) {
        throw Timers.undeclared();
    }

    /// Sets a timer that can be moved or cancelled. A key has one timeout for each tag, so this replaces any earlier
    /// one. The function must list [Timeouts#STATE] in its states. A key's timeouts for one time fire in order of
    /// their tags, before its other timers.
    ///
    /// @param tag from 0 to 2^61 - 1, which [KeyedFunction#onTimer] is given
    default void setTimeout(long timeMs, long tag) {
        throw Timeouts.undeclared();
    }

    /// Keeps the timeout with this tag from firing, if there is one.
    default void cancelTimeout(long tag) {
        throw Timeouts.undeclared();
    }

    /// When the timeout with this tag fires, if that is later than [#timeMs].
    default OptionalLong timeoutMs(long tag) {
        return Timeouts.dueMs(this, tag);
    }

    <T> @Nullable T get(ValueState<T> state);

    <T> void put(ValueState<T> state, T value);

    void remove(ValueState<?> state);

    <M, T> @Nullable T get(MapState<M, T> state, M entry);

    /// Says that an entry is about to be read, which changes no result. A call that reads an entry which is not in
    /// memory is stopped, and run again once it is. Naming many entries first has them fetched together.
    default <M> void expect(MapState<M, ?> state, M entry) {}

    <M, T> void put(MapState<M, T> state, M entry, T value);

    <M> void remove(MapState<M, ?> state, M entry);

    /// The key's entries in a sorted map, to read and to change.
    default <M extends Comparable<? super M>, T> SortedEntries<M, T> map(SortedMapState<M, T> state) {
        return new SortedEntries<>(state, this);
    }

    /// The key's elements in a list, to read and to change.
    default <T> Elements<T> list(ListState<T> state) {
        return new Elements<>(state, this);
    }

    /// A shared table, or a view of one, as it is at [#timeMs]. This is no copy, and must not be changed.
    <T> T get(TableView<T> view);

    /// Adds to one of the job's own counters, which the status and the metrics show. It counts once if the input in
    /// hand succeeds, however often the call is made, and not at all if the input is rejected.
    ///
    /// @param name 1 to 100 characters. Use a few fixed names: only 32 in a stage are shown apart.
    /// @param amount not negative
    void count(String name, long amount);

    default void count(String name) {
        count(name, 1);
    }
}
