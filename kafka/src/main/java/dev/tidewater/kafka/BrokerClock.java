package dev.tidewater.kafka;

/// How far the brokers' clocks are ahead of this machine's, going by the times that they give to its appends.
///
/// An append is stamped between its start and its answer. The estimate moves only as far as it must to agree with
/// that, so it stays 0 where clocks agree, and is otherwise wrong by less than a round trip.
final class BrokerClock {
    private long offsetMs;

    /// @param stampMs by the broker's clock, or negative if it gave none
    /// @param answeredMs by this machine's
    void onStamped(long stampMs, long answeredMs, long tookMs) {
        if (stampMs >= 0) {
            // Both times are rounded down.
            long leastMs = stampMs - answeredMs - 1;
            offsetMs = Math.clamp(offsetMs, leastMs, leastMs + tookMs + 3);
        }
    }

    long offsetMs() {
        return offsetMs;
    }
}
