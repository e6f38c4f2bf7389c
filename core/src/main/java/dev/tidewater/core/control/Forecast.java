package dev.tidewater.core.control;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.plan.Slot;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/// Takes bins off the writers that the next hour would make hot, going by the same hour of the last days. There is
/// time to copy them then, and their takers have room for that hour too.
final class Forecast {
    private static final int MINUTES_A_DAY = 1_440;
    /// A look at all of a writer's bins takes time, so a minute has only so many.
    private static final int MOST_LOOKS = 32;

    private final DayShape shape;
    private final Settling settling;
    private final long minuteMs;
    private Map<LaneId, float[]> expected = Map.of();
    private double expectedLoad;
    private long reviewedMs = WriterHistory.NEVER;

    Forecast(long dayMs, Settling settling) {
        this.shape = new DayShape(dayMs);
        this.settling = settling;
        this.minuteMs = dayMs / MINUTES_A_DAY;
    }

    boolean isDue(long nowMs) {
        return nowMs - reviewedMs >= minuteMs;
    }

    /// Of all writers together at the next hour's peak, or 0 if that is not known.
    double expectedLoad() {
        return expectedLoad;
    }

    /// @param owners those that have bins, and are not slow
    /// @param takers those that may be given bins
    Optional<Remedy.Prepare> review(Fleet fleet, List<WriterHistory> owners, List<WriterHistory> takers, long nowMs) {
        reviewedMs = nowMs;
        Map<LaneId, float[]> work = fleet.work();
        double total = sum(work.values());
        double load = owners.stream().mapToDouble(owner -> owner.gauge.load()).sum();
        shape.add(work, total > 0 ? load / total : 0, nowMs);
        expected = shape.nextHour();
        expectedLoad = sum(expected.values());
        return fleet.hasAutopilot() && !expected.isEmpty() ? prepare(fleet, owners, takers, nowMs) : Optional.empty();
    }

    private static double sum(Collection<float[]> lanes) {
        return lanes.stream().mapToDouble(LimitFinder::sum).sum();
    }

    private Optional<Remedy.Prepare> prepare(
            Fleet fleet, List<WriterHistory> owners, List<WriterHistory> takers, long nowMs) {
        Map<Slot, Double> loads = new HashMap<>();
        Map<Slot, Double> rooms = new TreeMap<>();
        for (WriterHistory taker : takers) {
            double load = loads.computeIfAbsent(taker.slot, slot -> expectedOf(fleet, slot));
            double room = Shedding.ROOMY - Math.max(load, taker.gauge.load());
            if (room > 0 && !taker.seat.isReceiving()) {
                rooms.put(taker.slot, room);
            }
        }
        List<Map.Entry<Slot, Double>> hot = owners.stream()
                .map(owner -> Map.entry(owner.slot, loads.computeIfAbsent(owner.slot, slot -> expectedOf(fleet, slot))))
                .filter(owner -> owner.getValue() > Shedding.HOT)
                .sorted(Comparator.comparingDouble(owner -> -owner.getValue()))
                .limit(rooms.isEmpty() ? 0 : MOST_LOOKS)
                .toList();
        double room = rooms.values().stream().mapToDouble(each -> each).sum();
        double largestRoom = rooms.values().stream().reduce(0.0, Math::max);
        Map<Slot, Remedy.Excess> leaving = new TreeMap<>();
        for (Map.Entry<Slot, Double> owner : hot) {
            Slot slot = owner.getKey();
            double load = owner.getValue();
            List<Fleet.OwnedBin> bins = fleet.binsOf(slot).stream()
                    .filter(bin -> !bin.isLeaving())
                    .map(bin -> bin.withWork(expectedOf(bin.lane())[bin.bin()]))
                    .toList();
            Map<LaneId, BinSet> chosen = new TreeMap<>();
            room -= new Shedding(bins, load, load, null, Map.of(), settling.at(slot, nowMs))
                    .chooseCopies(room, largestRoom, chosen);
            if (!chosen.isEmpty()) {
                leaving.put(slot, new Remedy.Excess(load, chosen));
                chosen.forEach((lane, some) -> settling.add(slot, lane, some, nowMs));
            }
        }
        return leaving.isEmpty()
                ? Optional.empty()
                : Optional.of(new Remedy.Prepare(leaving, List.copyOf(rooms.keySet()), expected));
    }

    private double expectedOf(Fleet fleet, Slot owner) {
        double load = 0;
        for (Map.Entry<LaneId, BinSet> lane : fleet.keptBy(owner).entrySet()) {
            float[] bins = expectedOf(lane.getKey());
            load += lane.getValue().stream().mapToDouble(bin -> bins[bin]).sum();
        }
        return load;
    }

    private float[] expectedOf(LaneId lane) {
        return requireNonNull(expected.get(lane));
    }
}
