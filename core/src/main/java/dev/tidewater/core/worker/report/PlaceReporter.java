package dev.tidewater.core.worker.report;

import dev.tidewater.core.message.ForwardedPlace;
import dev.tidewater.core.message.Link;
import dev.tidewater.core.message.WorkerMessage.Forwarded;
import dev.tidewater.core.worker.lane.LaneWorker;
import dev.tidewater.core.worker.output.AckBarrier;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Tells the leader where in a source's lane a spare forwarder could start, since a checkpoint may be minutes older.
/// The reports also show that somebody forwards: no bin waits for a misplaced record until it has the copy.
final class PlaceReporter {
    private static final long INTERVAL_MS = 200;

    private final LaneWorker lane;
    private final int channel;
    private final Link link;

    private List<Forwarded> pending = List.of();
    private @Nullable AckBarrier sent;
    private long takenMs = Long.MIN_VALUE / 2;

    /// @param channel that of the lane's forwards
    PlaceReporter(LaneWorker lane, int channel, Link link) {
        this.lane = lane;
        this.channel = channel;
        this.link = link;
    }

    void report(long nowMs) {
        if (sent == null && nowMs - takenMs >= INTERVAL_MS) {
            takenMs = nowMs;
            pending = lane.forwarders().stream()
                    .map(cursor -> new Forwarded(
                            lane.id,
                            new ForwardedPlace(cursor.recentPlace(), lane.outlet.rollbackNumber()),
                            cursor.behindMs(),
                            cursor.members().isEmpty()))
                    .toList();
            sent = pending.isEmpty() ? null : lane.outlet.barrier(channel, Long.MAX_VALUE);
        }
        if (sent != null && sent.hasPassed()) {
            sent = null;
            pending.forEach(link::sendToLeader);
        }
    }
}
