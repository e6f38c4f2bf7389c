package dev.tidewater.core.control;

import static java.util.stream.Collectors.toMap;

import dev.tidewater.core.control.Diagnosis.Finding;
import dev.tidewater.core.plan.Slot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Keeps each writer within what it can do on time. It finds the slow machines, and with the autopilot the hot ones
/// too, and says which of their bins are to go where. The same reports at the same times give the same remedies.
///
/// See `journal/controller.md`.
public final class Controller {
    /// For how long a worker is without bins before the autopilot fills it, and before it tries that again.
    private static final long IDLE_MS = 5_000;

    private static final long REFILL_MS = 60_000;
    /// How often it looks at what is not urgent.
    private static final long CHORES_MS = 1_000;
    /// A thread that is unheard for so long is forgotten.
    private static final long MEMORY_MS = 60_000;

    private final long targetMs;
    private final Diagnosis diagnosis;
    private final Relief relief;
    private final Forecast forecast;
    private final Demand demand = new Demand();
    private final Demotions demotions = new Demotions();
    private final Map<Slot, WriterHistory> watched = new HashMap<>();
    /// When each worker that has no bins is to be filled.
    private final Map<String, Long> fillsMs = new HashMap<>();

    private long choresMs = WriterHistory.NEVER;
    private long usualP99Ms;
    private List<Limit> limits = List.of();
    private Map<String, Double> hot = Map.of();

    /// @param targetMs the latency that the job's output is to stay within
    /// @param dayMs after which the load repeats itself
    public Controller(long targetMs, long dayMs) {
        this.targetMs = targetMs;
        Settling settling = new Settling();
        diagnosis = new Diagnosis(targetMs);
        relief = new Relief(targetMs, settling);
        forecast = new Forecast(dayMs, settling);
    }

    /// How many workers like the present ones would carry the load with room to spare, once that is known.
    public OptionalInt workersWanted() {
        return demand.workers(forecast.expectedLoad());
    }

    /// [Fleet#usualP99Ms] at the last review.
    public long usualP99Ms() {
        return usualP99Ms;
    }

    public List<Limit> limits() {
        return limits;
    }

    /// The load of each hot worker's fullest thread.
    public Map<String, Double> hot() {
        return hot;
    }

    public void onReport(Slot slot, long writer, Vitals report) {
        watched.computeIfAbsent(slot, WriterHistory::new).onReport(writer, report);
    }

    /// Takes in that a worker is demoted for a reason that its reports do not show.
    public void onDemoted(String worker, long nowMs) {
        var _ = demotions.add(worker, nowMs);
    }

    /// Takes in that a worker's demotion has ended.
    public void onReinstated(String worker, long nowMs) {
        demotions.end(worker);
        watched.values().stream()
                .filter(writer -> writer.slot.worker().equals(worker))
                .forEach(writer -> writer.verdict = null);
        fillsMs.put(worker, nowMs + REFILL_MS);
    }

    /// How much of its work a slow writer is to keep, or null if it has not been found slow.
    public @Nullable Slowness verdictOn(Slot slot) {
        WriterHistory writer = watched.get(slot);
        return writer == null ? null : writer.verdict;
    }

    /// To be called at least as often as each writer reports. It counts on the remedies being carried out.
    public List<Remedy> review(Fleet fleet, long nowMs) {
        List<WriterHistory> writers = new ArrayList<>();
        List<WriterHistory> sound = new ArrayList<>();
        usualP99Ms = fleet.usualP99Ms();
        for (Fleet.Seat seat : fleet.seats()) {
            WriterHistory writer = watched.computeIfAbsent(seat.slot(), WriterHistory::new);
            writer.onSeat(seat, nowMs);
            writers.add(writer);
            if (seat.bins() > 0 && !isDemoted(writer)) {
                sound.add(writer);
            }
        }
        Peers peers = new Peers(sound, writers.stream().filter(this::isDemoted).count(), fleet.usualP99Ms(), nowMs);
        List<Remedy> remedies = new ArrayList<>();
        if (!fleet.isStarved()) {
            writers.forEach(writer -> judge(writer, fleet, writers, peers, nowMs, remedies));
            relief.review(fleet, writers, peers, () -> takers(writers, peers), nowMs, remedies);
        }
        if (nowMs - choresMs >= CHORES_MS) {
            choresMs = nowMs;
            reinstate(writers, peers, nowMs, remedies);
            fill(fleet, writers, nowMs, remedies);
            demand.add(writers, sound, demotions.workers().size());
            limits = LimitFinder.of(fleet, sound, targetMs);
            hot = sound.stream()
                    .filter(writer -> relief.isHot(writer.gauge, peers))
                    .collect(toMap(
                            writer -> writer.slot.worker(), writer -> writer.gauge.load(), Math::max, TreeMap::new));
            watched.values().removeIf(writer -> nowMs - writer.seenMs > MEMORY_MS);
        }
        // Its plan would be dropped for a copy's.
        if (forecast.isDue(nowMs) && remedies.isEmpty() && !fleet.isStarved()) {
            forecast.review(fleet, sound, takers(writers, peers), nowMs).ifPresent(remedies::add);
        }
        return remedies;
    }

    private boolean isDemoted(WriterHistory writer) {
        return demotions.contains(writer.slot.worker());
    }

    private List<WriterHistory> takers(List<WriterHistory> writers, Peers peers) {
        return writers.stream()
                .filter(writer ->
                        writer.seat.accepts() && !isDemoted(writer) && diagnosis.isPunctual(writer.gauge, peers))
                .toList();
    }

    private void judge(
            WriterHistory writer,
            Fleet fleet,
            List<WriterHistory> writers,
            Peers peers,
            long nowMs,
            List<Remedy> remedies) {
        if (writer.seat.bins() == 0 || !writer.seat.isJudged() || writer.verdict == Slowness.CRIPPLED) {
            return;
        }
        Finding finding = diagnosis
                .judge(writer, peers, () -> standbysOf(writer, fleet, nowMs))
                .orElse(null);
        if (finding == null || !(isDemoted(writer) || maySpare(finding, writers, peers))) {
            return;
        }
        if (writer.verdict == null || finding.verdict().compareTo(writer.verdict) > 0) {
            writer.verdict = finding.verdict();
            writer.dueMs = WriterHistory.NEVER;
        }
        if (demotions.add(writer.slot.worker(), nowMs)) {
            remedies.add(new Remedy.Demote(writer.slot.worker(), finding.reason()));
        }
    }

    /// Most workers cannot be slow, and one that does its work late is better than none if the others are full.
    private boolean maySpare(Finding finding, List<WriterHistory> writers, Peers peers) {
        return 2 * writers.stream().filter(this::isDemoted).count() < writers.size() - 1
                && (finding.verdict() != Slowness.ERRATIC || peers.meanLoad(1) <= Shedding.ROOMY);
    }

    private Diagnosis.Standbys standbysOf(WriterHistory owner, Fleet fleet, long nowMs) {
        List<Fleet.OwnedBin> bins = fleet.binsOf(owner.slot);
        List<WriterHistory> standbys = bins.stream()
                .flatMap(bin -> Stream.concat(bin.warm().stream(), bin.cold().stream()))
                .distinct()
                .map(watched::get)
                .filter(Objects::nonNull)
                .filter(standby -> standby.seenMs == nowMs && !isDemoted(standby))
                .toList();
        return new Diagnosis.Standbys(
                standbys, bins.stream().noneMatch(bin -> bin.warm().isEmpty()));
    }

    private void reinstate(List<WriterHistory> writers, Peers peers, long nowMs, List<Remedy> remedies) {
        List<String> demoted = demotions.workers();
        boolean areNeeded = !demoted.isEmpty() && peers.meanLoad(0) > Shedding.HOT;
        for (String worker : demoted) {
            List<WriterHistory> own = writers.stream()
                    .filter(writer -> writer.slot.worker().equals(worker))
                    .toList();
            Demotions.Health health = new Demotions.Health(
                    !own.isEmpty(),
                    own.stream().allMatch(writer -> diagnosis.isAble(writer, peers)),
                    own.stream().allMatch(writer -> diagnosis.isWell(writer, peers)),
                    own.stream().mapToLong(writer -> writer.seat.restartedMs()).reduce(WriterHistory.NEVER, Math::max));
            if (demotions.review(worker, health, areNeeded, nowMs)) {
                onReinstated(worker, nowMs);
                remedies.add(new Remedy.Reinstate(worker));
            }
        }
    }

    private void fill(Fleet fleet, List<WriterHistory> writers, long nowMs, List<Remedy> remedies) {
        SortedSet<String> idle = new TreeSet<>();
        Set<String> occupied = new HashSet<>();
        for (WriterHistory writer : fleet.hasAutopilot() ? writers : List.<WriterHistory>of()) {
            if (writer.seat.bins() > 0 || writer.seat.isReceiving()) {
                occupied.add(writer.slot.worker());
            } else if (writer.seat.accepts() && !isDemoted(writer)) {
                idle.add(writer.slot.worker());
            }
        }
        idle.removeAll(occupied);
        fillsMs.keySet().retainAll(idle);
        idle.removeIf(worker -> nowMs < fillsMs.computeIfAbsent(worker, _ -> nowMs + IDLE_MS));
        if (!idle.isEmpty()) {
            idle.forEach(worker -> fillsMs.put(worker, nowMs + REFILL_MS));
            remedies.add(new Remedy.Fill(List.copyOf(idle)));
        }
    }
}
