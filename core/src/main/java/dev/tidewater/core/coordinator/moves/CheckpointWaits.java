package dev.tidewater.core.coordinator.moves;

import dev.tidewater.core.coordinator.lanes.LongReplay;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.LaneId;
import java.util.HashMap;
import java.util.Map;

/// The queued steps whose bins are to be checkpointed before they start, to spare them a [LongReplay].
final class CheckpointWaits {
    private Map<Move, Long> sinceMs = new HashMap<>();
    private Map<Move, Long> before = Map.of();

    /// Starts a pass over the queue. A step that is not asked about in it waits no more.
    void beginPass() {
        before = sinceMs;
        sinceMs = new HashMap<>();
    }

    boolean holdsBack(Move move, long nowMs) {
        if (!hasLongReplay(move)) {
            return false;
        }
        long beganMs = before.getOrDefault(move, nowMs);
        sinceMs.put(move, beganMs);
        return nowMs - beganMs < LongReplay.WAIT_MS;
    }

    BinSet bins(LaneId lane) {
        return sinceMs.keySet().stream()
                .filter(move -> move.step().lane().equals(lane))
                .map(move -> move.step().bins())
                .reduce(BinSet.EMPTY, BinSet::union);
    }

    /// One bin speaks for the step, since a long queue is looked at often.
    private static boolean hasLongReplay(Move move) {
        int bin = move.step().bins().firstFrom(0);
        return move.lane().ledger().status(bin).pins().size() > 1
                && LongReplay.awaits(move.lane(), bin)
                && !move.destinationHolding().pinned().contains(bin);
    }
}
