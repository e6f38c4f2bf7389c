package dev.tidewater.kafka;

import static dev.tidewater.kafka.LoopTime.SECOND;

/// How many bytes one append or fetch may carry under a broker's quota.
///
/// A broker takes an append of any size, and then makes all who share the quota wait until it is paid for. It answers a
/// fetch that would pass the quota with nothing, so a large one loses to small ones for ever.
final class ByteAllowance {
    static final int MOST_BYTES = 2 << 20;
    static final int LEAST_BYTES = 4 << 10;

    /// A quota on requests never asks for a longer wait, and smaller requests would only pass it sooner.
    private static final long BEARABLE_NS = SECOND;

    private static final long DOUBLING_NS = 2 * SECOND;

    private int bytes = MOST_BYTES;
    private long growsFromNs;

    int bytes(long nowNs) {
        long doublings = Math.clamp((nowNs - growsFromNs) / DOUBLING_NS, 0, Integer.SIZE);
        return (int) Math.min((long) bytes << doublings, MOST_BYTES);
    }

    void onAnswer(int requestBytes, long throttleNs, long nowNs) {
        if (throttleNs > BEARABLE_NS) {
            bytes = Math.clamp(requestBytes * BEARABLE_NS / throttleNs / 2, LEAST_BYTES, bytes(nowNs));
            growsFromNs = nowNs + throttleNs;
        }
    }
}
