package dev.tidewater.core.coordinator.planning;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.load.Loads;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.plan.BinLoad;
import dev.tidewater.core.plan.BinLoad.Freedom;
import dev.tidewater.core.plan.Host;
import dev.tidewater.core.plan.Planner;
import dev.tidewater.core.plan.Slot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// The cluster as it was surveyed. It shares nothing that changes, so a plan can be made from it on any thread.
///
/// @param overloads for each host, see [Loads#overloadBusy]
record ClusterSnapshot(List<Host> hosts, List<Double> overloads, List<ClusterSnapshot.OfLane> lanes) {
    private static final double SLOWEST = 0.01;

    /// A host's bins in a lane, those of them that must move, and those that otherwise stay.
    record Owned(int host, BinSet bins, BinSet leaving, BinSet pinned) {
        Freedom freedom(int bin) {
            if (leaving.contains(bin)) {
                return Freedom.MUST_MOVE;
            }
            return pinned.contains(bin) ? Freedom.FIXED : Freedom.FREE;
        }
    }

    /// The bins that a host has without owning them.
    record Standby(int host, BinSet bins) {}

    /// Bins that a pending step will bring to the host `to`, if they are still where it expects them.
    record Promised(BinSet bins, Slot from, int to) {}

    record OfLane(Loads.Figures figures, List<Owned> owned, List<Standby> standbys, List<Promised> promised) {}

    ClusterSnapshot unpinned() {
        return with(lane -> new OfLane(
                lane.figures(),
                lane.owned().stream()
                        .map(owned -> new Owned(owned.host(), owned.bins(), owned.leaving(), BinSet.EMPTY))
                        .toList(),
                lane.standbys(),
                lane.promised()));
    }

    /// The same with other loads, which are shares of a thread.
    ClusterSnapshot expecting(Map<LaneId, float[]> loads) {
        return with(
                lane -> new OfLane(lane.figures().expecting(loads), lane.owned(), lane.standbys(), lane.promised()));
    }

    private ClusterSnapshot with(UnaryOperator<OfLane> change) {
        return new ClusterSnapshot(hosts, overloads, lanes.stream().map(change).toList());
    }

    /// Takes time for every bin.
    Planner planner() {
        List<BinLoad> bins = new ArrayList<>();
        double[] cpu = new double[hosts.size()];
        for (OfLane lane : lanes) {
            BinLoad[] own = new BinLoad[lane.figures().bins()];
            List<List<Integer>> standbys = standbysByBin(lane);
            for (Owned owned : lane.owned()) {
                for (int bin : owned.bins().toArray()) {
                    own[bin] = lane.figures().of(bin, owned.host(), owned.freedom(bin), standbys.get(bin));
                    cpu[owned.host()] += own[bin].cpu();
                }
            }
            for (Promised step : lane.promised()) {
                for (int bin : step.bins().toArray()) {
                    if (own[bin] != null && hosts.get(own[bin].host()).slot().equals(step.from())) {
                        own[bin] = lane.figures().of(bin, step.to(), Freedom.FIXED, List.of());
                    }
                }
            }
            Arrays.stream(own).filter(Objects::nonNull).forEach(bins::add);
        }
        return new Planner(
                IntStream.range(0, cpu.length)
                        .mapToObj(host -> asItLags(host, cpu[host]))
                        .toList(),
                bins);
    }

    private static List<List<Integer>> standbysByBin(OfLane lane) {
        List<List<Integer>> byBin =
                new ArrayList<>(Collections.nCopies(lane.figures().bins(), List.of()));
        for (Standby standby : lane.standbys()) {
            List<Integer> only = List.of(standby.host());
            standby.bins().stream()
                    .forEach(bin -> byBin.set(
                            bin,
                            byBin.get(bin).isEmpty()
                                    ? only
                                    : Stream.concat(byBin.get(bin).stream(), only.stream())
                                            .toList()));
        }
        return byBin;
    }

    /// An overloaded host is as slow as its lag shows. Its measured costs follow later, and miss a wait for its disk.
    private Host asItLags(int index, double cpu) {
        Host host = hosts.get(index);
        double busy = overloads.get(index);
        if (busy == 0) {
            return host;
        }
        double speed = cpu == 0 ? host.speed() : Math.min(host.speed(), Math.max(cpu / busy, SLOWEST));
        return new Host(host.slot(), speed, host.accepts(), host.diskBytes(), true);
    }

    /// The indexes of a worker's hosts that may be given bins.
    List<Integer> takersOn(String worker) {
        return IntStream.range(0, hosts.size())
                .filter(host -> hosts.get(host).accepts()
                        && hosts.get(host).slot().worker().equals(worker))
                .boxed()
                .toList();
    }
}
