package dev.tidewater.core.coordinator.planning;

import dev.tidewater.core.coordinator.load.Loads;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.plan.BinLoad;
import dev.tidewater.core.plan.BinLoad.Freedom;
import dev.tidewater.core.plan.Host;
import dev.tidewater.core.plan.Planner;
import dev.tidewater.core.plan.Slot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/// The cluster as it was surveyed. It shares nothing that changes, so a plan can be made from it on any thread.
record ClusterSnapshot(List<Host> hosts, List<ClusterSnapshot.OfLane> lanes) {
    /// A host's bins in a lane, and those of them that must move.
    record Owned(int host, BinSet bins, BinSet leaving) {}

    /// Bins that a pending step will bring to the host `to`, if they are still where it expects them.
    record Promised(BinSet bins, Slot from, int to) {}

    record OfLane(Loads.Figures figures, List<Owned> owned, List<Promised> promised) {}

    /// Takes time for every bin.
    Planner planner() {
        List<BinLoad> bins = new ArrayList<>();
        for (OfLane lane : lanes) {
            BinLoad[] own = new BinLoad[lane.figures().bins()];
            for (Owned owned : lane.owned()) {
                for (int bin : owned.bins().toArray()) {
                    Freedom freedom = owned.leaving().contains(bin) ? Freedom.MUST_MOVE : Freedom.FREE;
                    own[bin] = lane.figures().of(bin, owned.host(), freedom);
                }
            }
            for (Promised step : lane.promised()) {
                for (int bin : step.bins().toArray()) {
                    if (own[bin] != null && hosts.get(own[bin].host()).slot().equals(step.from())) {
                        own[bin] = lane.figures().of(bin, step.to(), Freedom.FIXED);
                    }
                }
            }
            Arrays.stream(own).filter(Objects::nonNull).forEach(bins::add);
        }
        return new Planner(hosts, bins);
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
