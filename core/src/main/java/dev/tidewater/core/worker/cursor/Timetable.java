package dev.tidewater.core.worker.cursor;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.bin.Bin;
import dev.tidewater.core.bin.BinRunner;
import dev.tidewater.core.bin.Turn;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.schedule.Quantum;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/// A cursor's time, and the timers and waiting records that it makes due in the cursor's bins.
///
/// They are worked off by [Turn] across the bins, so that a crowd of records delays no bin's timers for their time.
/// Only an [AgendaBlock] departs from that order.
final class Timetable {
    /// So many timers of one time are a crowd, however few each bin has.
    private static final int CROWD_ITEMS = 512;

    private final boolean isExchange;
    private final BinRunner runner;
    private final CursorMembers members;
    private final Quantum quantum;
    private final BooleanSupplier hasTime;
    private final Alarms alarms;
    private final AgendaSearch search;
    private final AgendaBlock block;
    /// While work is due: each value that [#allDueBeforeMs] has taken, with the offset of the record that brought it.
    private final TreeMap<Long, Long> triggers = new TreeMap<>();

    private long timeMs;
    private long frontierMs;
    /// The latest time whose timers an exchange has begun to fire before its frontier passed it.
    private long firedMs = Long.MIN_VALUE;
    /// The time whose timers are being worked off, and how many have been.
    private long headMs = -1;

    private long headItems;
    private long awaitedRecords;
    /// The latest [#timeMs] at which it has applied waiting records, and the time of the first that it applied then.
    private long releaseMs = -1;

    private long firstReleasedMs;

    Timetable(Stage stage, BinRunner runner, CursorMembers members, Quantum quantum, long startMs) {
        this.isExchange = stage.kind() == Stage.Kind.EXCHANGE;
        this.runner = runner;
        this.members = members;
        this.quantum = quantum;
        this.hasTime = quantum::hasTime;
        this.alarms = new Alarms(stage.binsPerLane());
        this.search = new AgendaSearch(runner, this, quantum);
        this.block = new AgendaBlock(runner, members, alarms);
        this.timeMs = startMs;
        this.frontierMs = startMs;
    }

    /// The lane's time: in a source the largest timestamp, and in an exchange the largest frontier, so far.
    long timeMs() {
        return timeMs;
    }

    /// The bins have applied everything before this time. It lags [#timeMs] only while due work is being done.
    long frontierMs() {
        return frontierMs;
    }

    /// The bins have produced all their output before this time.
    long producedMs() {
        return frontierMs == timeMs ? frontierMs : Math.min(timeMs, nextDueMs());
    }

    /// The first time of which nothing is due yet. A source's timers fire at their time, and an exchange's after it,
    /// unless its lane says otherwise.
    long untouchedMs() {
        return isMidMillisecond() ? timeMs + 1 : allDueBeforeMs();
    }

    /// Both the timers and the waiting records before this time are due.
    long allDueBeforeMs() {
        return isExchange ? timeMs : timeMs + 1;
    }

    /// Whether the timers of an exchange's time are due, and its records are not.
    boolean isMidMillisecond() {
        return firedMs == timeMs;
    }

    /// Fires those timers for the record at `offset`, once [#applyDue] is done. Returns whether all have fired.
    boolean fireTimers(long offset) {
        firedMs = timeMs;
        while (alarms.firstTurn() < Turn.ofRecords(timeMs)) {
            if (!applySome(requireNonNull(members.get(alarms.firstBin())), offset, timeMs)) {
                return false;
            }
        }
        return true;
    }

    /// The time of the bins' first timer or waiting record, or [Long#MAX_VALUE].
    long nextDueMs() {
        return Turn.timeMs(alarms.firstTurn());
    }

    /// How many waiting records it has applied.
    long awaitedRecords() {
        return awaitedRecords;
    }

    /// The time of the oldest waiting record among those that the lane's time has last let go.
    long firstReleasedMs() {
        return firstReleasedMs;
    }

    /// Counts an event that has waited in the log, and has just been applied.
    ///
    /// @param isFirst whether it is the oldest of those that are being let go
    void onCleared(boolean isFirst) {
        awaitedRecords++;
        firstReleasedMs = isFirst ? timeMs : firstReleasedMs;
    }

    private boolean isCrowded(long dueMs) {
        return headItems >= CROWD_ITEMS && dueMs == headMs;
    }

    /// Takes in the time of the record at `offset`.
    void moveTo(long toMs, long offset) {
        if (toMs > timeMs) {
            timeMs = toMs;
            if (triggers.isEmpty() && nextDueMs() >= allDueBeforeMs()) {
                frontierMs = timeMs;
            } else {
                triggers.put(allDueBeforeMs(), offset);
            }
        }
    }

    /// Makes due all that comes before a time, and nothing else.
    void moveToJustBefore(long limitMs, long offset) {
        moveTo(isExchange ? limitMs : limitMs - 1, offset);
    }

    /// The first bin, from this number on, with something due by a time. It touches none of the others.
    @Nullable
    Holding firstDueBy(long throughMs, int fromBin) {
        int bin = alarms.dueBy(throughMs, fromBin);
        return bin < 0 ? null : members.get(bin);
    }

    boolean hasDue(Holding holding) {
        return Turn.timeMs(alarms.turnOf(holding.number)) < allDueBeforeMs();
    }

    /// Works off what is due, as far as the quantum and warm cells allow, and returns whether all of it is done.
    boolean applyDue() {
        if (frontierMs == timeMs) {
            return true;
        }
        for (long dueMs; (dueMs = nextDueMs()) < allDueBeforeMs(); ) {
            headItems = dueMs == headMs ? headItems : 0;
            headMs = dueMs;
            int bin = block.nextBin(allDueBeforeMs());
            if (!applySome(requireNonNull(members.get(bin))) && !(quantum.remains() && block.endBefore(bin))) {
                return false;
            }
        }
        triggers.clear();
        frontierMs = timeMs;
        return true;
    }

    /// The same for one bin.
    boolean applyDue(Holding holding) {
        while (hasDue(holding)) {
            if (!applySome(holding)) {
                return false;
            }
        }
        return true;
    }

    /// Works off what one bin has due before its first crowd, and returns whether that was all.
    boolean applySparse(Holding holding) {
        while (hasDue(holding)) {
            boolean isInCrowd = isCrowded(Turn.timeMs(alarms.turnOf(holding.number)));
            if (isInCrowd || !CursorMembers.binOf(holding).isNextSparse() || !applySome(holding)) {
                return false;
            }
        }
        return true;
    }

    private boolean applySome(Holding holding) {
        Map.Entry<Long, Long> trigger =
                triggers.higherEntry(CursorMembers.binOf(holding).nextDueMs());
        return applySome(holding, trigger.getValue(), Math.min(trigger.getKey() - 1, block.lastMsFor(holding.number)));
    }

    private boolean applySome(Holding holding, long causeOffset, long throughMs) {
        if (!quantum.remains()) {
            return false;
        }
        Bin bin = CursorMembers.binOf(holding);
        int items = block.prepare(holding.number, quantum.items());
        long dueMs = Turn.timeMs(alarms.turnOf(holding.number));
        int done = runner.applyDue(bin, causeOffset, throughMs, items, hasTime);
        holding.countItems(quantum.spend(done));
        // A waiting source reads in bursts, so its events count when they cost time. An exchange's have counted.
        int records = bin.takeAwaitedRecords();
        awaitedRecords += records;
        if (records > 0) {
            firstReleasedMs = releaseMs == timeMs ? Math.min(firstReleasedMs, dueMs) : dueMs;
            releaseMs = timeMs;
        }
        block.onApplied(records);
        holding.countEvents(isExchange ? 0 : records);
        headItems += done;
        setAlarm(holding);
        SuspectSearch.inAgendas(runner, this, hasTime);
        if (done == 0) {
            search.whileWaiting(holding);
        }
        return done > 0;
    }

    /// Must follow anything that may have changed the time of the bin's first timer or waiting record.
    void setAlarm(Holding holding) {
        alarms.set(holding.number, CursorMembers.binOf(holding).nextTurn());
    }

    void clearAlarm(Holding holding) {
        alarms.set(holding.number, Turn.NEVER);
    }

    /// Takes on what is due for another cursor. Both stand at the record at `offset`, which only one may have begun.
    void absorb(Timetable other, long offset) {
        if (timeMs != other.timeMs) {
            timeMs = Math.max(timeMs, other.timeMs);
            triggers.put(allDueBeforeMs(), offset);
        }
        frontierMs = Math.min(frontierMs, other.frontierMs);
        firedMs = Math.max(firedMs, other.firedMs);
        triggers.putAll(other.triggers);
    }
}
