package dev.tidewater.core.worker.holding;

import dev.tidewater.core.bin.Bin;
import dev.tidewater.core.bin.Output;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.worker.cursor.Cursor;
import dev.tidewater.core.worker.output.HeldOutput;
import dev.tidewater.core.worker.output.Outlet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// A bin that the ledger has this writer hold. It decides whether the bin's output is sent, kept or dropped.
public final class Holding implements Consumer<Output> {
    /// The bin's state, with the cursor that moves it on and the checkpoint that it builds on.
    public static final class Copy {
        public final Bin bin;
        public Cursor cursor;
        public CheckpointId base;
        /// The bin has applied all of its records up to this offset, although its cursor may not have reached it.
        public long aheadThrough = -1;
        /// The lane's time there.
        public long aheadMs;
        /// Where the cursor stood when it last found that the bin has to wait for a cold cell.
        public long blockedAt = -1;

        public Copy(Bin bin, Cursor cursor, CheckpointId base) {
            this.bin = bin;
            this.cursor = cursor;
            this.base = base;
        }

        /// The lane's time as far as the bin has come.
        public long timeMs() {
            return Math.max(cursor.timeMs(), aheadMs);
        }
    }

    public final int number;
    public final HeldOutput held;
    private final Outlet outlet;

    /// Null while the bin is being loaded.
    public @Nullable Copy copy;

    public @Nullable Ownership ownership;
    /// Set while a tenure waits to start until the copy is known to agree with what was sent.
    private @Nullable ReplayCheck check;

    /// Whether the ledger has a tenure for this writer, started or not.
    public boolean isAssigned;
    /// The offset of the current checkpoint. Whatever earlier records caused is acknowledged.
    public long checkpointOffset;
    /// The furthest that an earlier copy had come when it was dropped during a tenure.
    public long reachedMs;
    /// Whether it waits at a suspect, on a cursor that no other bin shares.
    public boolean isApart;
    /// Events, and events with timers, applied since the last census.
    public long events;

    public long items;

    public Holding(int number, Outlet outlet, HeldOutput.Budget budget) {
        this.number = number;
        this.outlet = outlet;
        this.held = new HeldOutput(budget);
    }

    @Override
    public void accept(Output output) {
        if (check != null) {
            check.see(output);
        }
        if (output.offset < checkpointOffset) {
            return;
        }
        if (check != null && output.ordinal < check.cut.ordinals().get(output.channel)) {
            held.skip(output);
            return;
        }
        Ownership own = ownership;
        if (own == null || !own.includes(output.timeMs)) {
            held.add(output);
            return;
        }
        held.pass(output);
        if (own.claim(output)) {
            outlet.send(number, own.generation, output);
        } else if (own.isStopped()) {
            ownershipChanged();
        }
    }

    /// Has the copy's output compared from now on, and what it holds too. Returns false if it has dropped what would
    /// tell, so that the bin has to be loaded again from the `current` checkpoint.
    public boolean submitTo(ReplayCheck next, CheckpointId current) {
        check = next;
        if (copy == null) {
            return true;
        }
        if (next.hasMissed(copy.bin)) {
            held.show(next.cut, next::see);
        }
        return held.covers(copy.bin, next.cut, checkpointOffset)
                && (copy.base.equals(current) || !next.hasMissed(copy.bin));
    }

    /// Starts a tenure, and sends what the bin has produced since the cut. Returns false if some of that is no longer
    /// held, so that the bin has to be loaded again.
    public boolean start(Ownership tenure) {
        Cut cut = tenure.start();
        check = null;
        ownership = tenure;
        ownershipChanged();
        if (copy != null && !held.covers(copy.bin, cut, checkpointOffset)) {
            return false;
        }
        held.drain(cut, this);
        return true;
    }

    public void ownershipChanged() {
        if (copy != null) {
            copy.cursor.ownershipChanged(this);
        }
    }

    /// The one that has started, or that waits for its check.
    public @Nullable Ownership tenure() {
        return check != null ? check.tenure : ownership;
    }

    public boolean isSending() {
        return ownership != null && !ownership.isStopped();
    }

    /// The bin has applied everything before this time.
    public long frontierMs() {
        return copy == null ? 0 : Math.min(copy.timeMs(), copy.bin.nextDueMs());
    }

    /// Whether it has sent the output of events that ran ahead of timers, and maybe not yet that of the timers.
    public boolean hasPassedTimers() {
        return ownership != null && ownership.hasSentPast(frontierMs());
    }

    public void unload() {
        if (ownership != null) {
            reachedMs = Math.max(reachedMs, frontierMs());
            ownership.onUnload(frontierMs());
        }
        if (copy != null) {
            copy.cursor.remove(this);
            copy.bin.close();
            copy = null;
        }
        if (check != null) {
            check.restart();
        }
        held.reset();
    }
}
