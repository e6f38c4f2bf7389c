package dev.tidewater.api.graph;

import dev.tidewater.api.Aggregate;
import java.util.function.LongConsumer;

/// A built-in window operator. If its aggregate has a merge, it takes a [Subtotal] in place of values.
public interface Mergeable<V, A> {
    Aggregate<V, A> aggregate();

    /// Gives the start of each window that a value belongs to, if it comes at `nowMs`.
    void forEachStart(V value, long nowMs, LongConsumer action);

    /// When a window closes that opens at `nowMs`.
    long closingMs(long startMs, long nowMs);
}
