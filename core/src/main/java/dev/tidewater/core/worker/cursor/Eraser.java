package dev.tidewater.core.worker.cursor;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.bin.Erasing;
import dev.tidewater.core.model.Erasure;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.savepoint.OwedErasures;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.schedule.Quantum;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Carries out the [Erasure]s of a cursor's versions in its bins.
///
/// Before the record that would take the cursor to such a version's time, it fires all that is due earlier, as a
/// [Cutter] does, and then erases. The bins search for the keys' cells from the moment that the version is known, so
/// the cursor waits only if that has taken longer than the notice.
final class Eraser {
    /// What some erasures mean for this lane.
    ///
    /// @param bins those that have any of the keys
    private record Keys(OwedErasures all, BitSet bins) {}

    /// Beginning a search costs a flush of the bin.
    private static final int ITEMS_PER_SEARCH = 16;

    private final WriterContext context;
    private final LaneId lane;
    private final Upgrades upgrades;
    private final CursorMembers members;
    private final Timetable timetable;
    private final Quantum quantum;

    /// No bin has erased less than this.
    private int erasedThrough = Integer.MAX_VALUE;

    /// The first version with a later erasure.
    private @Nullable JobVersion next;

    /// For that version, by what a bin has erased already.
    private final Map<Integer, Keys> keys = new HashMap<>();

    /// The bins with lower numbers have begun their searches, and have erased.
    private int begunBefore;

    private int doneBefore;

    private boolean isWaiting;

    Eraser(WriterContext context, LaneId lane, Upgrades upgrades, CursorMembers members, Timetable timetable) {
        this.context = context;
        this.lane = lane;
        this.upgrades = upgrades;
        this.members = members;
        this.timetable = timetable;
        this.quantum = context.scheduler().quantum();
    }

    void onBinAdded(Holding holding) {
        erasedThrough =
                Math.min(erasedThrough, CursorMembers.binOf(holding).erasing.erasedThrough());
        begunBefore = 0;
        doneBefore = 0;
        review();
    }

    /// Must follow any change of the cursor's versions.
    void review() {
        JobVersion first = upgrades.awaitErasureAfter(erasedThrough);
        if (first == null || next == null || first.erasedThrough() != next.erasedThrough()) {
            keys.clear();
            begunBefore = 0;
            doneBefore = 0;
            isWaiting = false;
        }
        next = first;
    }

    /// Has some more bins begin their searches, and returns whether any did.
    boolean prepare(int items) {
        if (next == null) {
            return false;
        }
        quantum.grant(items);
        beginSearches(requireNonNull(next.erasure()));
        return quantum.isUsed();
    }

    /// Returns whether all have begun.
    private boolean beginSearches(Erasure.Ref target) {
        for (Holding holding; (holding = members.from(begunBefore)) != null; begunBefore = holding.number + 1) {
            Erasing bin = CursorMembers.binOf(holding).erasing;
            if (!bin.hasBegun(target.version())) {
                Keys owed = keysAfter(bin.erasedThrough(), target);
                if (owed == null || !quantum.remains()) {
                    return false;
                }
                boolean hasKeys = owed.bins().get(holding.number);
                bin.begin(target.version(), hasKeys ? owed.all()::contains : null);
                if (hasKeys) {
                    quantum.spend(ITEMS_PER_SEARCH);
                }
            }
        }
        return true;
    }

    /// Those of the erasures after a version, up to a target. Null while one is being loaded.
    private @Nullable Keys keysAfter(int version, Erasure.Ref target) {
        Keys known = keys.get(version);
        if (known != null) {
            return known;
        }
        OwedErasures owed =
                OwedErasures.after(version, target, context.layout(), lane.stage(), context.versions()::erasure);
        if (owed == null) {
            return null;
        }
        Stage stage = context.layout().stage(lane.stage());
        BitSet bins = new BitSet();
        owed.hashes().filter(hash -> stage.laneOf(hash) == lane.index()).forEach(hash -> bins.set(stage.binOf(hash)));
        return keys.computeIfAbsent(version, _ -> new Keys(owed, bins));
    }

    /// Carries out the erasures up to and including a time, for the record at `offset`. Returns whether all are done.
    boolean eraseThrough(long timeMs, long offset) {
        while (upgrades.erasureMs() <= timeMs) {
            Erasure.Ref target = requireNonNull(requireNonNull(next).erasure());
            timetable.moveToJustBefore(upgrades.erasureMs(), offset);
            if (!timetable.applyDue()) {
                return false;
            }
            isWaiting = !(beginSearches(target) && erase(target));
            if (isWaiting) {
                return false;
            }
            erasedThrough = target.version();
            review();
        }
        return true;
    }

    private boolean erase(Erasure.Ref target) {
        for (Holding holding; (holding = members.from(doneBefore)) != null; doneBefore = holding.number + 1) {
            Erasing bin = CursorMembers.binOf(holding).erasing;
            int before = bin.erasedThrough();
            if (before < target.version()) {
                Keys owed = keysAfter(before, target);
                if (owed == null || !quantum.remains()) {
                    return false;
                }
                quantum.spend(bin.advance(quantum.items()));
                timetable.setAlarm(holding);
                if (bin.erasedThrough() < target.version()) {
                    return false;
                }
                if (owed.bins().isEmpty() && bin.purgedThrough() == before) {
                    bin.onPurged(target.version()); // No file of the lane has ever held these keys.
                }
            }
        }
        return true;
    }

    /// Why the cursor stands still, if that is for the store. Otherwise null.
    @Nullable
    String problem() {
        return isWaiting && keys.isEmpty() && next != null
                ? "waiting for the erasure of version " + next.erasedThrough() + " to be loaded from the store"
                : null;
    }
}
