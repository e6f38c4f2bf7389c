package dev.tidewater.kafka;

import static dev.tidewater.kafka.LoopTime.MS;
import static dev.tidewater.kafka.LoopTime.SECOND;

/// The waits that brokers' quotas have imposed on one log. See `journal/kafka-limits.md`.
final class Throttles {
    /// A shorter one comes near no time-out.
    private static final long LEAST_NS = 100 * MS;
    /// Kafka averages a rate over about as long, so a quota that has been passed within this time will be again.
    private static final long REMEMBERED_NS = 15 * SECOND;
    /// Waiting for longer than this and a throttle is a stall after all: another broker may be out of reach.
    private static final long EXCUSED_NS = 60 * SECOND;

    private long endNs = Long.MIN_VALUE / 2;
    private long longestNs;
    private long longestEndNs = Long.MIN_VALUE / 2;

    void add(long durationNs, long nowNs) {
        if (durationNs >= LEAST_NS) {
            endNs = Math.max(endNs, nowNs + durationNs);
            if (durationNs >= longestNs || nowNs >= longestEndNs + REMEMBERED_NS) {
                longestNs = durationNs;
                longestEndNs = nowNs + durationNs;
            }
        }
    }

    /// The longest of the latest ones, or 0.
    long recentNs(long nowNs) {
        return nowNs < endNs + REMEMBERED_NS ? longestNs : 0;
    }

    /// How much of a wait that began at `sinceNs` they do not explain.
    long unexplainedNs(long sinceNs, long nowNs) {
        long waitedNs = nowNs - Math.min(sinceNs, nowNs);
        return Math.max(Math.clamp(nowNs - endNs, 0, waitedNs), waitedNs - EXCUSED_NS - recentNs(nowNs));
    }
}
