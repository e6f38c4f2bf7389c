package dev.tidewater.core.coordinator.lanes;

import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.Mark;

/// When a new follower had better wait for a checkpoint than start from the last.
///
/// A bin with a standby may have gone for minutes without one. Its follower would fetch all of the lane since then, and
/// the many followers of a drain would multiply the brokers' traffic. See `journal/fifty-workers.md`.
public final class LongReplay {
    /// Minutes of changes make a large checkpoint, and many are asked for together.
    public static final long WAIT_MS = 25_000;
    /// A store that keeps up has taken the checkpoint by then. After that, one writer at a time may replay a lane.
    public static final long LONE_WAIT_MS = 6_000;

    private static final long LEAST_MS = 15_000;
    private static final long LEAST_RECORDS = 200_000;
    private static final int FEW_TURNS_BINS = 4_096;
    private static final long RECENT_TURN_MS = 3_000;
    /// A bin that has been passed over for longer cannot be checkpointed, or has a standby and needs no turn.
    private static final long LONGEST_ROUND_MS = 90_000;

    private LongReplay() {}

    public static boolean awaits(Lane lane, int bin) {
        Checkpoint current = lane.ledger().status(bin).current();
        Mark.Place marked = lane.ledger().marks().place(bin);
        return marked != null
                && marked.takenMs() - current.takenMs() > LEAST_MS
                && marked.offset() - current.offset() > LEAST_RECORDS;
    }

    /// Whether its owner has so many bins that it checkpoints them in turns, and this one's has yet to come again.
    /// Followers that come right after each turn replay a second or two of the lane, and not half a round.
    public static boolean awaitsTurn(Lane lane, int bin) {
        Checkpoint own = lane.ledger().status(bin).current();
        Checkpoint newest = own;
        int bins = 0;
        for (LaneLedger.Group group : lane.ledger().groups()) {
            Checkpoint other = group.status().current();
            if (other.id().writer() == own.id().writer()) {
                newest = other.takenMs() > newest.takenMs() ? other : newest;
                bins += group.bins().size();
            }
        }
        long sinceMs = newest.takenMs() - own.takenMs();
        return bins > FEW_TURNS_BINS
                && sinceMs > RECENT_TURN_MS
                && sinceMs < LONGEST_ROUND_MS
                && newest.offset() - own.offset() > LEAST_RECORDS / 10;
    }
}
