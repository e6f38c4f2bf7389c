package dev.tidewater.internal.graph;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codec;
import org.jspecify.annotations.Nullable;

/// The built-in operator for tumbling and sliding windows, apart from where its totals are kept.
///
/// As a keyed function it keeps each open window as an entry of its only state, which holds the closing time (8 bytes)
/// and the total, and as a timer. Both are named by the window's start. A worker keeps a row of a table in their place
/// where it can.
public interface FixedWindows<V, A> {
    /// The windows of one key that close after the time in hand.
    interface Open<A> {
        /// The total of the window with this start, or null if none is open.
        @Nullable
        A total(long startMs);

        /// Opens the window that [#total] has just missed.
        void open(long startMs, long closingMs, A total);

        /// Replaces what [#total] has just found.
        void update(long startMs, A total);
    }

    /// Does what [#add] does.
    interface Adder<V, A> {
        void add(V value, long nowMs, Open<A> open);
    }

    /// One whose parts a compiler can take for constants, if there is such.
    default Adder<V, A> adder() {
        return this::add;
    }

    Aggregate<V, A> aggregate();

    Codec<A> totalCodec();

    /// Whether [#add] guards a value between its windows, so that its calls have to go through
    /// [dev.tidewater.internal.sharing.Trials].
    boolean sharesValues();

    /// Adds a value to each window that it falls in.
    void add(V value, long nowMs, Open<A> open);

    /// Adds the total of some values to one window. The aggregate must have a merge.
    void merge(long startMs, A more, long nowMs, Open<A> open);

    /// When a window closes that is opened now.
    long closingMs(long startMs, long nowMs);

    /// What a window emits when it closes.
    Object result(long startMs, long closingMs, A total);
}
