package dev.tidewater.core.coordinator.lanes;

import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.Mark;

/// When a new follower had better wait for a checkpoint than start from the last.
///
/// A bin with a standby may have gone for minutes without one. Its follower would fetch all of the lane since then, and
/// the many followers of a drain would multiply the brokers' traffic. See `journal/fifty-workers.md`.
public final class LongReplay {
    /// Minutes of changes make a large checkpoint, and many are asked for together.
    public static final long WAIT_MS = 25_000;

    private static final long LEAST_MS = 15_000;
    private static final long LEAST_RECORDS = 200_000;

    private LongReplay() {}

    public static boolean awaits(Lane lane, int bin) {
        Checkpoint current = lane.ledger().status(bin).current();
        Mark.Place marked = lane.ledger().marks().place(bin);
        return marked != null
                && marked.takenMs() - current.takenMs() > LEAST_MS
                && marked.offset() - current.offset() > LEAST_RECORDS;
    }
}
