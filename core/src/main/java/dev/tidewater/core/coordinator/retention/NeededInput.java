package dev.tidewater.core.coordinator.retention;

import dev.tidewater.core.ledger.BinStatus;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.worker.context.WorkerSettings;
import java.util.HashMap;
import java.util.Map;

/// Says how far one lane may be trimmed: up to the oldest checkpoint that somebody may have to replay from.
///
/// A pin holds input back for an hour only. A standby has one pin for as long as it runs, so its lane would otherwise
/// never be trimmed. If it has to load again after that and cannot, [Followers] gives it a new pin.
public final class NeededInput {
    /// An hour. A standby moves its pin on long before that stops holding input back.
    static final long PIN_MS = 3 * WorkerSettings.DEFAULT.pinMs();

    private record Pin(long writer, CheckpointId checkpoint) {}

    private Map<Pin, Long> firstSeenMs = Map.of();

    public long firstOffset(LaneLedger ledger, long nowMs) {
        Map<Pin, Long> seen = new HashMap<>();
        long first = Long.MAX_VALUE;
        for (LaneLedger.Group group : ledger.groups()) {
            BinStatus status = group.status();
            first = Math.min(
                    first,
                    Math.min(status.current().firstRead(), status.previous().firstRead()));
            first = status.recalled().stream().mapToLong(Checkpoint::firstRead).reduce(first, Math::min);
            for (Map.Entry<Long, Checkpoint> pinned : status.pins().entrySet()) {
                long sinceMs = seen.computeIfAbsent(
                        new Pin(pinned.getKey(), pinned.getValue().id()), pin -> firstSeenMs.getOrDefault(pin, nowMs));
                if (nowMs - sinceMs < PIN_MS) {
                    first = Math.min(first, pinned.getValue().firstRead());
                }
            }
        }
        firstSeenMs = seen;
        return first;
    }
}
