package dev.tidewater.core.worker.cursor;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.input.LaneInput;
import dev.tidewater.core.ledger.SaveOrder;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LanePlace;
import dev.tidewater.core.model.SourceOrder;
import dev.tidewater.core.state.StateBackend;
import dev.tidewater.core.worker.holding.Holding;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Takes snapshots of a cursor's bins as they are at a savepoint's time.
///
/// Before the record that would take the cursor to that time, it fires all that is due earlier. That would come first
/// anyway, so a cut changes no result. Followers and standbys are cut too, since any of them may be the next owner.
final class Cutter {
    /// Only shows that a bin has stopped in time.
    private static final StateBackend.Snapshot PAUSED = () -> {};

    private final StateBackend state;
    private final LaneInput input;
    private final Upgrades upgrades;
    private final CursorMembers members;
    private final Timetable timetable;

    /// The order for which it knows [LanePlace#resumeOffset].
    private @Nullable SaveOrder reached;
    private long resumeOffset;
    /// The order for which it has cut the bins that it has now.
    private @Nullable SaveOrder done;
    private @Nullable LanePlace place;

    Cutter(StateBackend state, LaneInput input, Upgrades upgrades, CursorMembers members, Timetable timetable) {
        this.state = state;
        this.input = input;
        this.upgrades = upgrades;
        this.members = members;
        this.timetable = timetable;
    }

    /// Returns whether a record may be applied whose time or stamp is the savepoint's or later.
    ///
    /// @param before the lane's before the record, as is `distrustsStamps`
    /// @param toMs the time that the record takes the lane to
    boolean admits(long offset, SourceOrder before, boolean distrustsStamps, long toMs) {
        SaveOrder order = requireNonNull(input.saveOrder());
        if (hasPassed()) {
            return !order.stops();
        }
        if (!order.equals(reached) && Math.max(timetable.timeMs(), before.stampMs()) < order.timeMs()) {
            reached = order;
            place = null;
            resumeOffset = offset;
        }
        if (toMs < order.timeMs()) {
            return true;
        }
        if (!order.equals(done)) {
            timetable.moveToJustBefore(order.timeMs(), offset);
            if (!timetable.applyDue()) {
                return false;
            }
            JobVersion version = upgrades.at(order.timeMs() - 1);
            cut(
                    order,
                    order.resizes()
                            ? new LanePlace(resumeOffset, offset, version, before, distrustsStamps)
                            : new LanePlace(resumeOffset, offset, version));
        }
        return !order.stops();
    }

    /// A cursor or a bin that had gone too far when the order came gets no snapshot.
    private void cut(SaveOrder order, LanePlace here) {
        done = order;
        if (order.equals(reached)) {
            place = here;
            snapshot(
                    order,
                    members.all().stream()
                            .filter(holding -> copyOf(holding).snapshot == null
                                    && copyOf(holding).furthestOffset() < here.readOffset())
                            .toList());
        }
        if (order.stops()) {
            members.all().stream()
                    .map(Cutter::copyOf)
                    .forEach(copy -> copy.aheadMs = Math.max(copy.aheadMs, order.timeMs()));
        }
    }

    private void snapshot(SaveOrder order, List<Holding> holdings) {
        List<StateBackend.Snapshot> snapshots = order.pauses()
                ? Collections.nCopies(holdings.size(), PAUSED)
                : state.snapshot(holdings.stream().map(Holding::capture).toList());
        for (int i = 0; i < holdings.size(); i++) {
            copyOf(holdings.get(i)).snapshot = snapshots.get(i);
        }
    }

    private static Holding.Copy copyOf(Holding holding) {
        return requireNonNull(holding.copy());
    }

    /// Whether anything of the savepoint's time has become due.
    boolean hasPassed() {
        return timetable.untouchedMs() > input.cutMs();
    }

    /// Whether a bin that has no snapshot will get none.
    boolean isOver() {
        return hasPassed() || (done != null && done.equals(input.saveOrder()));
    }

    boolean hasStopped() {
        return done != null && done.stops() && done.equals(input.saveOrder()) && !hasPassed();
    }

    /// Where its bins' snapshots were taken.
    LanePlace place() {
        return requireNonNull(place);
    }

    /// Takes in what a cursor at the same place knows, whose bins may have yet to be cut.
    void absorb(Cutter other) {
        done = null;
        if (other.reached != null && other.reached.equals(input.saveOrder())) {
            place = other.reached.equals(reached) && place != null ? place : other.place;
            reached = other.reached;
            resumeOffset = other.resumeOffset;
        }
    }
}
