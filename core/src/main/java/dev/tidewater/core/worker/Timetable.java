package dev.tidewater.core.worker;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.bin.Bin;
import dev.tidewater.core.bin.BinRunner;
import dev.tidewater.core.bin.Turn;
import dev.tidewater.core.model.Stage;
import java.util.Arrays;
import java.util.PriorityQueue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// A cursor's time, and the timers and waiting records that it makes due in the cursor's bins.
///
/// They are worked off by [Turn] across the bins, so that a crowd of records delays no bin's timers for their time.
final class Timetable {
    private record Alarm(long turn, int bin) implements Comparable<Alarm> {
        @Override
        public int compareTo(Alarm other) {
            return turn != other.turn ? Long.compare(turn, other.turn) : Integer.compare(bin, other.bin);
        }
    }

    private final boolean isExchange;
    private final BinRunner runner;
    private final Members members;
    private final Allowance allowance;
    private final PriorityQueue<Alarm> alarms = new PriorityQueue<>();
    /// For each bin, the turn of the alarm that stands. Its others have lapsed.
    private final long[] standing;

    /// While work is due: each value that [#untouchedMs] has taken, with the offset of the record that brought it.
    private final TreeMap<Long, Long> triggers = new TreeMap<>();

    private long timeMs;
    private long frontierMs;

    Timetable(Stage stage, BinRunner runner, Members members, Allowance allowance, long startMs) {
        this.isExchange = stage.kind() == Stage.Kind.EXCHANGE;
        this.runner = runner;
        this.members = members;
        this.allowance = allowance;
        this.standing = new long[stage.binsPerLane()];
        Arrays.fill(standing, Turn.NEVER);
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

    /// The bins have produced all their output before this time, though some may have timers left to run for it.
    long producedMs() {
        Alarm alarm = frontierMs == timeMs ? null : nextAlarm();
        return alarm == null ? frontierMs : Math.min(timeMs, Turn.timeMs(alarm.turn()) + (isNextSilent() ? 1 : 0));
    }

    /// The first time of which nothing is due yet. A source's timers fire at their time, and an exchange's after it.
    long untouchedMs() {
        return isExchange ? timeMs : timeMs + 1;
    }

    /// The time of the bins' first timer or waiting record, or [Long#MAX_VALUE].
    long nextDueMs() {
        Alarm alarm = nextAlarm();
        return Turn.timeMs(alarm == null ? Turn.NEVER : alarm.turn());
    }

    /// Whether the next work is to run timers whose output has been produced already.
    boolean isNextSilent() {
        Alarm alarm = isExchange || frontierMs == timeMs ? null : nextAlarm();
        return alarm != null && Turn.isSecond(alarm.turn());
    }

    /// Takes in the time of the record at `offset`.
    void moveTo(long toMs, long offset) {
        if (toMs > timeMs) {
            timeMs = toMs;
            if (triggers.isEmpty() && nextDueMs() >= untouchedMs()) {
                frontierMs = timeMs;
            } else {
                triggers.put(untouchedMs(), offset);
            }
        }
    }

    boolean hasDue(Holding holding) {
        return Turn.timeMs(standing[holding.number]) < untouchedMs();
    }

    /// Works off what is due, as far as the allowance and warm cells allow, and returns whether all of it is done.
    boolean applyDue() {
        if (frontierMs == timeMs) {
            return true;
        }
        for (Alarm alarm; (alarm = nextAlarm()) != null && Turn.timeMs(alarm.turn()) < untouchedMs(); ) {
            if (!applySome(requireNonNull(members.get(alarm.bin())))) {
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
            if (!Members.binOf(holding).isNextSparse() || !applySome(holding)) {
                return false;
            }
        }
        return true;
    }

    private boolean applySome(Holding holding) {
        if (!allowance.remains()) {
            return false;
        }
        Bin bin = Members.binOf(holding);
        int done = runner.applyDue(bin, triggers.higherEntry(bin.nextDueMs()).getValue(), allowance.items());
        allowance.spend(holding, done);
        setAlarm(holding);
        return done > 0;
    }

    /// Must follow anything that may have changed the time of the bin's first timer or waiting record.
    void setAlarm(Holding holding) {
        long turn = Members.binOf(holding).nextTurn();
        if (turn != standing[holding.number]) {
            standing[holding.number] = turn;
            if (turn != Turn.NEVER) {
                alarms.add(new Alarm(turn, holding.number));
            }
        }
    }

    void clearAlarm(Holding holding) {
        standing[holding.number] = Turn.NEVER;
    }

    private @Nullable Alarm nextAlarm() {
        for (Alarm alarm; (alarm = alarms.peek()) != null; alarms.remove()) {
            if (standing[alarm.bin()] == alarm.turn()) {
                return alarm;
            }
        }
        return null;
    }

    /// Takes on what is due for another cursor. Both stand at the record at `offset`, which only one may have begun.
    void absorb(Timetable other, long offset) {
        if (timeMs != other.timeMs) {
            timeMs = Math.max(timeMs, other.timeMs);
            triggers.put(untouchedMs(), offset);
        }
        frontierMs = Math.min(frontierMs, other.frontierMs);
        triggers.putAll(other.triggers);
    }
}
