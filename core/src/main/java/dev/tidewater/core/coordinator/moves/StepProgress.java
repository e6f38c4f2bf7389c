package dev.tidewater.core.coordinator.moves;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.cluster.StoredPlan;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.ledger.Transfer;
import dev.tidewater.core.plan.Slot;
import dev.tidewater.core.plan.Step;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/// Which of a step's bins have reached its destination, and how, by the lane's ledger alone.
///
/// A bin that the step has assigned goes by its [Transfer]. Any other counts if another step or a takeover has given it
/// to the same destination.
final class StepProgress {
    private final LaneLedger ledger;
    private final long plannedMs;
    private final BitSet awaited = new BitSet();
    private final BitSet arrived = new BitSet();
    private Transfer.@Nullable Cause cause;
    private long agreedMs;
    private long cutMs;
    private boolean fellBack;
    private boolean takenOver;
    private boolean lost;
    private boolean inDoubt;

    StepProgress(LaneLedger ledger, StoredPlan plan, int index) {
        this.ledger = ledger;
        this.plannedMs = plan.plan().plannedMs();
        Step step = plan.plan().steps().get(index);
        for (int bin : step.bins().toArray()) {
            Transfer transfer = ledger.transfer(bin);
            if (transfer != null
                    && transfer.cause().plan() == plan.id()
                    && transfer.cause().step() == index) {
                cause = transfer.cause();
                note(bin, transfer);
            } else {
                noteOther(bin, transfer, step.to());
            }
        }
    }

    private void noteOther(int bin, @Nullable Transfer transfer, Slot destination) {
        Tenure newest = ledger.status(bin).newest();
        if (newest == null
                || !Slot.of(newest.writer()).equals(destination)
                || ledger.isEvicted(newest.writer().id())) {
            return;
        }
        if (transfer != null && transfer.generation() == newest.generation()) {
            note(bin, transfer);
        } else if (ledger.hasBegun(bin, newest.generation())) {
            noteUnnamed(bin, ledger.lastCut(bin).timeMs());
        } else {
            awaited.set(bin);
        }
    }

    /// Its `Assign` named no step, as that of a takeover does not, nor any from before 0.1.0.
    private void noteUnnamed(int bin, long timeMs) {
        switch (ledger.origins().of(bin)) {
            case TAKEOVER -> noteTakeover(bin, timeMs);
            case RELEASE_AS_AGREED -> noteRelease(bin, timeMs, timeMs);
            case RELEASE_AT_ANOTHER_TIME -> {
                fellBack = true;
                noteCut(bin, timeMs);
            }
            case UNKNOWN -> {
                inDoubt = true;
                noteCut(bin, timeMs);
            }
        }
    }

    private void note(int bin, Transfer transfer) {
        switch (transfer.fate()) {
            case AWAITED -> awaited.set(bin);
            case RELEASED -> noteRelease(bin, transfer.agreedMs(), transfer.cutMs());
            case TAKEN_OVER -> noteTakeover(bin, transfer.cutMs());
            case LOST -> lost = true;
        }
    }

    private void noteRelease(int bin, long itsAgreedMs, long timeMs) {
        agreedMs = Math.max(agreedMs, itsAgreedMs);
        fellBack |= timeMs != itsAgreedMs || (plannedMs != Tenure.AT_ONCE && timeMs != plannedMs);
        noteCut(bin, timeMs);
    }

    private void noteTakeover(int bin, long timeMs) {
        takenOver = true;
        noteCut(bin, timeMs);
    }

    private void noteCut(int bin, long timeMs) {
        fellBack |= !arrived.isEmpty() && timeMs != cutMs;
        cutMs = Math.max(cutMs, timeMs);
        arrived.set(bin);
    }

    /// The step as its `Assign` names it, or null if it has not been committed.
    Transfer.@Nullable Cause cause() {
        return cause;
    }

    /// The bins that the destination has been given, but whose tenure has yet to begin.
    BinSet awaited() {
        return BinSet.copyOf(awaited);
    }

    BinSet arrived() {
        return BinSet.copyOf(arrived);
    }

    /// The latest time that a handoff record set, or 0.
    long agreedMs() {
        return agreedMs;
    }

    /// When the last bin arrived.
    long cutMs() {
        return cutMs;
    }

    /// Whether the bins may have arrived in any other way than together, by a release at the agreed time.
    boolean fellBack() {
        return fellBack || takenOver || inDoubt;
    }

    /// Whether the ledger says how each bin arrived.
    boolean isCertain() {
        return !inDoubt;
    }

    boolean takenOver() {
        return takenOver;
    }

    /// Whether the destination was fenced before some of the bins that the step had assigned arrived.
    boolean lost() {
        return lost;
    }
}
