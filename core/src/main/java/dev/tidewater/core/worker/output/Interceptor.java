package dev.tidewater.core.worker.output;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.bin.Output;
import java.util.function.IntPredicate;

/// Keeps some of an [Outlet]'s exchange records for a while, and then sends them or something that stands for them.
public interface Interceptor {
    /// Returns whether it has taken the record.
    boolean take(int bin, int generation, Output output);

    /// Has a barrier wait until it has sent all that it now keeps for some channels and the times before one.
    void holdUp(AckBarrier barrier, IntPredicate channels, long beforeMs);

    /// Sends what it keeps of some bins at once, and nothing for them afterwards.
    void flush(BinSet bins);

    /// Whether timers should wait until it has made room.
    boolean isCongested();
}
