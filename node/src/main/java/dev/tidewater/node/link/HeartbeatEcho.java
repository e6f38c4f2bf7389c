package dev.tidewater.node.link;

import java.time.Duration;
import java.util.Optional;

/// A writer's last heartbeat, which the link repeats for a while if the event loop is late with the next.
///
/// A loop is mostly late because its machine is short of processor time, as in a takeover. Evicting it would give the
/// other workers more to take over, and make them late too. A process that is dead, paused or cut off repeats nothing.
final class HeartbeatEcho {
    static final Duration INTERVAL = Duration.ofMillis(300);
    /// A loop that is stuck for good has to be evicted in the end.
    static final Duration LONGEST = Duration.ofSeconds(10);

    private final byte[] frame;
    private final long sentNs;
    /// From when [#LONGEST] counts.
    private long excusedNs;

    HeartbeatEcho(byte[] frame, long sentNs) {
        this.frame = frame;
        this.sentNs = sentNs;
        this.excusedNs = sentNs;
    }

    /// Notes that the loop is in job code which is using up its time. That will be stopped, and a successor would only
    /// have to wait for the same call.
    void excuse(long nowNs) {
        excusedNs = nowNs;
    }

    byte[] frame() {
        return frame;
    }

    Optional<byte[]> dueAt(long nowNs) {
        long ageNs = nowNs - sentNs;
        return ageNs > INTERVAL.toNanos() && nowNs - excusedNs < LONGEST.toNanos()
                ? Optional.of(frame)
                : Optional.empty();
    }
}
