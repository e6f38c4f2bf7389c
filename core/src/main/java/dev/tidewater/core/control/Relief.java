package dev.tidewater.core.control;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.message.Effort;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.plan.Slot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/// Takes the excess off hot and slow writers. Handing bins to their standbys costs next to nothing, and is done at
/// once. Copying them takes the store's and the taker's time, so it waits until the need has lasted, and then rests.
final class Relief {
    /// Its steps have been read back within this time.
    private static final long RECONSIDER_MS = 500;
    /// A look at all of a writer's bins takes time, so one review has only so many, and a vain one is repeated later.
    private static final int MOST_LOOKS = 16;

    private static final long VAIN_MS = 1_000;

    /// For how long an excess lasts before it is copied, and how long the writer then rests.
    private static final long PATIENCE_MS = 20_000;
    /// The same where output is late meanwhile. A crippled writer only rests.
    private static final long URGENT_PATIENCE_MS = 2_000;
    /// Planning a copy looks at every bin, and the next has to count on it.
    private static final long BETWEEN_COPIES_MS = 3_000;

    /// A closing holds up the events whose timers are due. That is no overload unless it lasts for so many reports.
    private static final int CLOSING_REPORTS = 5 * Gauge.SECOND;
    /// Nor is it while the thread is denied this share of its time, as when a neighbour takes its core for a moment.
    static final double CROWDED = 0.2;

    /// Where most threads are, any may be full for a while. One is then hot only with so many times their mean work.
    private static final double MORE_WORK = 1.3;

    /// Events that take this share of a thread are about to queue, though they may not be late yet.
    private static final double SATURATED = 0.85;

    /// See [#loadOf].
    private static final double SURGE_LOAD = 1.3;

    /// A thread that has been busy for less time is hot only in a surge.
    private static final long SURE_MS = 500;
    /// One that is neither late nor saturated has to be busy for so long.
    private static final long LASTING_MS = 1_100;

    private record Stuck(WriterHistory writer, Shedding shedding, boolean isUrgent) {}

    private final long targetMs;
    private final Settling settling;
    private long copiedMs = WriterHistory.NEVER;

    Relief(long targetMs, Settling settling) {
        this.settling = settling;
        this.targetMs = targetMs;
    }

    boolean isHot(Gauge gauge, Peers peers) {
        return isFull(gauge)
                && (peers.median(Peers.Figure.DENIED) <= CROWDED || gauge.work() > MORE_WORK * peers.meanWork());
    }

    /// A writer that is late or saturated has to be busy for less time, and may have a lower load, since it has shown
    /// the harm.
    private boolean isFull(Gauge gauge) {
        if (gauge.busyReports() < 3) {
            return false;
        }
        if (gauge.isInSurge() && gauge.share(3, Effort::eventsUs) >= Vitals.BUSY && gauge.load() > SATURATED) {
            return true;
        }
        boolean mayPass = gauge.isInClosing() || gauge.share(gauge.busyReports(), Effort::deniedUs) > CROWDED;
        if (mayPass && gauge.busyReports() < CLOSING_REPORTS) {
            return false;
        }
        // It is only making up for a lone pause.
        if (gauge.howMany(2 * Gauge.SECOND, report -> report.pauseMs() > 2 * targetMs) == 1) {
            return false;
        }
        if (gauge.busyReports() < gauge.covering(SURE_MS)) {
            return false;
        }
        boolean isLate = gauge.report(0).effort().behindMs() > targetMs;
        if (isLate || gauge.share(3, Effort::eventsUs) >= SATURATED) {
            return gauge.load() > Shedding.ROOMY;
        }
        return gauge.busyReports() >= gauge.covering(LASTING_MS) && gauge.load() > Shedding.HOT;
    }

    private boolean hasExcess(WriterHistory writer, Fleet fleet, Peers peers) {
        if (writer.seat.bins() == 0) {
            return false;
        }
        return switch (writer.verdict) {
            case null -> fleet.hasAutopilot() && writer.seat.isJudged() && isHot(writer.gauge, peers);
            case COSTLY -> isFull(writer.gauge);
            case ERRATIC, CRIPPLED -> true;
        };
    }

    /// @param takers those that may be given bins
    void review(
            Fleet fleet,
            List<WriterHistory> writers,
            Peers peers,
            Supplier<List<WriterHistory>> takers,
            long nowMs,
            List<Remedy> remedies) {
        List<WriterHistory> due = new ArrayList<>();
        for (WriterHistory writer : writers) {
            if (!hasExcess(writer, fleet, peers)) {
                writer.stuckSinceMs = writer.gauge.isSettled() ? Long.MAX_VALUE : writer.stuckSinceMs;
            } else if (nowMs >= writer.dueMs) {
                due.add(writer);
            }
        }
        if (!due.isEmpty()) {
            due.sort(Comparator.comparing((WriterHistory writer) -> writer.verdict == null)
                    .thenComparingDouble(writer -> -writer.gauge.load()));
            relieve(fleet, due.subList(0, Math.min(due.size(), MOST_LOOKS)), takers.get(), nowMs, remedies);
        }
    }

    private void relieve(
            Fleet fleet, List<WriterHistory> due, List<WriterHistory> takers, long nowMs, List<Remedy> remedies) {
        Map<Slot, WriterHistory> bySlot = new LinkedHashMap<>();
        Map<Slot, Double> loads = new HashMap<>();
        for (WriterHistory taker : takers) {
            bySlot.put(taker.slot, taker);
            loads.put(taker.slot, taker.expectedLoad(nowMs));
        }
        double leastLoad = loads.values().stream().reduce(Double.MAX_VALUE, Math::min);
        List<Stuck> stuck = new ArrayList<>();
        for (WriterHistory writer : due) {
            writer.dueMs = nowMs + (writer.verdict == null ? VAIN_MS : RECONSIDER_MS);
            double load = loadOf(writer);
            if (leastLoad >= Shedding.ceiling(writer.verdict, load)) {
                continue;
            }
            Shedding shedding = new Shedding(
                    fleet.binsOf(writer.slot),
                    load,
                    writer.gauge.background(),
                    writer.verdict,
                    loads,
                    settling.at(writer.slot, nowMs));
            List<Remedy.Handful> handfuls = shedding.handfuls();
            if (!handfuls.isEmpty()) {
                writer.dueMs = nowMs + RECONSIDER_MS;
                remedies.add(new Remedy.Hand(writer.slot, writer.verdict != null, writer.gauge.load(), handfuls));
                handfuls.forEach(handful -> note(writer, handful.lane(), handful.bins(), nowMs));
                loads.putAll(shedding.given());
                shedding.given()
                        .forEach((to, given) -> requireNonNull(bySlot.get(to)).promise(given, nowMs));
            }
            writer.stuckSinceMs = shedding.isStuck() ? Math.min(writer.stuckSinceMs, nowMs) : Long.MAX_VALUE;
            boolean isUrgent = writer.verdict != null || load > Shedding.FULL;
            long patienceMs = isUrgent ? URGENT_PATIENCE_MS : PATIENCE_MS;
            long sinceMs = writer.verdict == Slowness.CRIPPLED ? WriterHistory.NEVER : writer.stuckSinceMs;
            if (shedding.isStuck() && nowMs - Math.max(sinceMs, writer.copiedMs) >= patienceMs) {
                stuck.add(new Stuck(writer, shedding, isUrgent));
            }
        }
        if (!stuck.isEmpty() && nowMs - copiedMs >= BETWEEN_COPIES_MS) {
            copy(stuck, takers, nowMs, remedies);
        }
    }

    /// A surge's first reports show that it fills the thread, but not by how much. Either error would move too few
    /// bins, and a second plan finds the standbys cold. So about half of them go. See `journal/late-relief.md`.
    private static double loadOf(WriterHistory writer) {
        Gauge gauge = writer.gauge;
        boolean isUnmeasured = writer.verdict == null
                && gauge.busyReports() < gauge.covering(SURE_MS)
                && gauge.share(2, Effort::eventsUs) >= Shedding.FULL;
        return isUnmeasured ? SURGE_LOAD : gauge.load();
    }

    private void note(WriterHistory from, LaneId lane, BinSet bins, long nowMs) {
        if (from.verdict == null) {
            settling.add(from.slot, lane, bins, nowMs);
        }
    }

    /// A copy is new work for its taker, which only an urgent one may take from its standbys' time.
    private void copy(List<Stuck> stuck, List<WriterHistory> takers, long nowMs, List<Remedy> remedies) {
        Stuck first = stuck.getFirst();
        boolean isSlow = first.writer().verdict != null;
        Map<Slot, Double> rooms = new TreeMap<>();
        for (WriterHistory taker : takers) {
            double load = taker.expectedLoad(nowMs);
            double standbys = first.isUrgent() ? 0 : taker.gauge.share(Gauge.SECOND, Effort::standbyUs);
            double room = Math.min(Shedding.ROOMY - load, Shedding.FULL - load - standbys);
            if (room > 0 || first.writer().verdict == Slowness.CRIPPLED) {
                rooms.put(taker.slot, Math.max(0, room));
            }
        }
        double room = rooms.values().stream().mapToDouble(each -> each).sum();
        double largestRoom = rooms.values().stream().reduce(0.0, Math::max);
        Map<Slot, Remedy.Excess> leaving = new TreeMap<>();
        for (Stuck each : rooms.isEmpty() ? List.<Stuck>of() : stuck) {
            Map<LaneId, BinSet> chosen = new TreeMap<>();
            if (isSlow == (each.writer().verdict != null)) {
                room -= each.shedding().chooseCopies(room, largestRoom, chosen);
                each.writer().copiedMs = nowMs;
            }
            if (!chosen.isEmpty()) {
                leaving.put(
                        each.writer().slot,
                        new Remedy.Excess(each.writer().gauge.load(), chosen));
                chosen.forEach((lane, bins) -> note(each.writer(), lane, bins, nowMs));
            }
        }
        if (!leaving.isEmpty()) {
            copiedMs = nowMs;
            rooms.keySet().removeAll(leaving.keySet());
            remedies.add(new Remedy.Copy(leaving, isSlow, List.copyOf(rooms.keySet())));
        }
    }
}
