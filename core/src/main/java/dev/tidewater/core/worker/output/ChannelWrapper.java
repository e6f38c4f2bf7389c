package dev.tidewater.core.worker.output;

import dev.tidewater.core.bin.Output;

/// Stands between a lane's bins and one channel of its [Outlet], for as long as that channel's records may have to wait
/// or be dropped. It passes the others to [Outlet#sendNow], in their order.
public interface ChannelWrapper {
    void offer(int bin, int generation, Output output);

    /// Has a barrier stand behind the records that wait here too.
    void holdUp(AckBarrier barrier);

    /// Whether the lane should take no input for now.
    boolean isFull();
}
