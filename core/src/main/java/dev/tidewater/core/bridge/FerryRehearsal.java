package dev.tidewater.core.bridge;

import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.progress.Progress;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/// Has a follower of a bridge's bin run a [Ferry] that copies to nowhere, until that code is compiled. A successor
/// would otherwise begin in the interpreter, and fall a second behind a busy topic. See `journal/unseen-moves.md`.
public final class FerryRehearsal implements AutoCloseable {
    /// It is not worth it for a topic that has had fewer full turns of records than this.
    private static final int LEAST_TURNS = 16;
    /// So many full turns make every method of a copy hot, even where the optimising compiler is told to wait.
    private static final int TURNS = 512;
    /// Its own turns are so much shorter, since the writer's events wait for them.
    private static final int PARTS_OF_TURN = 8;

    /// A ferry that is too slow has fallen behind by then.
    private static final long LEAST_MS = 500;
    /// It holds up no move for longer.
    private static final long MOST_MS = 5_000;

    private static final class Nowhere implements Appender {
        @Override
        public void append(Slice key, Slice value, Header... headers) {}

        @Override
        public long appended() {
            return 0;
        }

        @Override
        public long acknowledged() {
            return 0;
        }

        @Override
        public long backlogBytes() {
            return 0;
        }
    }

    private final int turnItems;
    private final IntFunction<Ferry> open;
    private @Nullable Ferry ferry;
    private long recordsLeft;
    private long startedMs;

    /// @param open makes a ferry from the recorded progress, with turns of so many items
    public FerryRehearsal(int turnItems, IntFunction<Ferry> open) {
        this.turnItems = turnItems;
        this.open = open;
        this.recordsLeft = (long) TURNS * turnItems;
    }

    /// Returns whether it has got anywhere.
    ///
    /// @param turn gives a ferry its turn, and says how many records that took
    public boolean advance(Progress recorded, long nowMs, ToIntFunction<Ferry> turn) {
        if (ferry == null) {
            if (recordsLeft <= 0 || !hasHadMany(recorded)) {
                return false;
            }
            ferry = open.apply(Math.ceilDiv(turnItems, PARTS_OF_TURN));
            ferry.divertTo(new Nowhere());
            startedMs = nowMs;
        }
        try {
            int taken = turn.applyAsInt(ferry);
            count(taken);
            return taken > 0 || (ferry != null && ferry.idleMs(nowMs) == 0);
        } catch (LogGapException _) {
            count(recordsLeft); // The owner reports it.
            return false;
        }
    }

    private boolean hasHadMany(Progress recorded) {
        long records = 0;
        for (long offset : recorded.offsets().values()) {
            records += offset;
        }
        return records >= (long) LEAST_TURNS * turnItems;
    }

    /// Counts records that were copied, here or by the writer's real ferry.
    public void count(long records) {
        recordsLeft -= records;
        if (recordsLeft <= 0) {
            close();
        }
    }

    /// Whether a move had better wait, since it has yet to show that it keeps up.
    public boolean isAwaited(long nowMs, long presentMs) {
        return ferry != null
                && nowMs - startedMs < MOST_MS
                && (nowMs - startedMs < LEAST_MS || ferry.lagMs(presentMs) > 0);
    }

    /// It goes on from the recorded progress if it is advanced again.
    @Override
    public void close() {
        if (ferry != null) {
            ferry.close();
        }
        ferry = null;
    }
}
