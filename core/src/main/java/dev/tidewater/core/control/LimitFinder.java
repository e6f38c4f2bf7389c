package dev.tidewater.core.control;

import dev.tidewater.core.model.LaneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/// Finds each [Limit] that has held a writer back for ten seconds.
final class LimitFinder {
    /// A look at all of a writer's bins takes time, so only the fullest writers get one.
    private static final int MOST_LOOKS = 4;

    private static final double HEAVY_LANE = 2;
    /// With so many owners, a lane has been spread as far as its first owner's standbys.
    private static final int SPREAD = 4;

    private LimitFinder() {}

    /// @param owners the writers that have bins, and are not slow
    static List<Limit> of(Fleet fleet, List<WriterHistory> owners, long targetMs) {
        List<Limit> limits = new ArrayList<>();
        owners.stream()
                .filter(owner -> owner.gauge.busyReports() == Gauge.KEPT && owner.gauge.load() > Shedding.HOT)
                .sorted(Comparator.comparingDouble(owner -> -owner.gauge.load()))
                .limit(MOST_LOOKS)
                .forEach(owner -> oneBin(fleet, owner).ifPresent(limits::add));
        long late = owners.stream().filter(owner -> isLate(owner, targetMs)).count();
        if (limits.isEmpty() && late > 0 && 2 * late <= owners.size()) {
            addLanes(fleet, owners, targetMs, limits);
        }
        return limits;
    }

    private static Optional<Limit> oneBin(Fleet fleet, WriterHistory owner) {
        List<Fleet.OwnedBin> bins = fleet.binsOf(owner.slot);
        double scale = owner.gauge.load()
                / bins.stream().mapToDouble(Fleet.OwnedBin::work).sum();
        return bins.stream()
                .max(Comparator.comparingDouble(Fleet.OwnedBin::work))
                .filter(bin -> bin.work() * scale > Shedding.HOT)
                .map(bin -> new Limit.OneBin(owner.slot, bin.lane(), bin.bin(), bin.work() * scale));
    }

    private static boolean isLate(WriterHistory owner, long targetMs) {
        return owner.gauge.run(report -> report.effort().behindMs() > targetMs) == Gauge.KEPT;
    }

    /// Each owner has to fetch and skip the whole lane. So the lane is the limit if they wait for that, or if it has
    /// been spread in vain.
    private static void addLanes(Fleet fleet, List<WriterHistory> owners, long targetMs, List<Limit> limits) {
        Map<LaneId, List<WriterHistory>> readers = new TreeMap<>();
        owners.forEach(owner -> fleet.keptBy(owner.slot)
                .keySet()
                .forEach(lane ->
                        readers.computeIfAbsent(lane, _ -> new ArrayList<>()).add(owner)));
        readers.values()
                .removeIf(own -> !own.stream().allMatch(owner -> isLate(owner, targetMs))
                        || (own.size() < SPREAD && own.stream().anyMatch(owner -> owner.gauge.busyReports() > 0)));
        Map<LaneId, float[]> work = readers.isEmpty() ? Map.of() : fleet.work();
        readers.forEach((lane, own) -> work.entrySet().stream()
                .filter(other -> other.getKey().stage() == lane.stage()
                        && !other.getKey().equals(lane))
                .mapToDouble(other -> sum(other.getValue()))
                .average()
                .ifPresent(usual -> {
                    double times = sum(work.getOrDefault(lane, new float[0])) / usual;
                    if (usual > 0 && times >= HEAVY_LANE) {
                        limits.add(new Limit.OneLane(lane, own.size(), times));
                    }
                }));
    }

    static double sum(float[] bins) {
        return IntStream.range(0, bins.length).mapToDouble(bin -> bins[bin]).sum();
    }
}
