package dev.tidewater.core.coordinator.moves;

import dev.tidewater.core.ledger.BinStatus;
import dev.tidewater.core.ledger.Mark;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.LaneId;
import java.util.HashMap;
import java.util.Map;

/// The queued steps whose bins are to be checkpointed before they start.
///
/// A bin with a standby may have gone for minutes without a checkpoint. Its destination would fetch all of the
/// lane since then, and a drain's many steps would multiply the brokers' traffic. See
/// `journal/fifty-workers.md`.
final class CheckpointWaits {
    /// A replay is worth avoiding if it spans this much time and this many of the lane's records.
    private static final long LONG_REPLAY_MS = 15_000;

    private static final long LONG_REPLAY_RECORDS = 200_000;
    private static final long LONGEST_WAIT_MS = 8_000;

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
        return nowMs - beganMs < LONGEST_WAIT_MS;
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
        BinStatus status = move.lane().ledger().status(bin);
        Mark.Place marked = move.lane().ledger().marks().place(bin);
        return marked != null
                && status.pins().size() > 1
                && marked.takenMs() - status.current().takenMs() > LONG_REPLAY_MS
                && marked.offset() - status.current().offset() > LONG_REPLAY_RECORDS
                && !move.destinationHolding().pinned().contains(bin);
    }
}
