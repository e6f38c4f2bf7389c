package dev.tidewater.core.coordinator.cluster;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.model.LaneId;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// The bins that operators have placed. A pin names a worker, and holds only while the bin is there, so a drain or a
/// failure needs no record to end it.
public final class Pins {
    /// Some of a lane's bins, and the worker that they are to stay on. With none, they are released.
    public record Pin(LaneId lane, BinSet bins, @Nullable String worker) {}

    private final SortedMap<LaneId, Map<String, BinSet>> lanes = new TreeMap<>();

    Pins(List<Pin> pins) {
        pins.forEach(this::put);
    }

    void put(Pin pin) {
        Map<String, BinSet> workers = lanes.computeIfAbsent(pin.lane(), _ -> new TreeMap<>());
        workers.replaceAll((_, bins) -> bins.minus(pin.bins()));
        if (pin.worker() != null) {
            workers.merge(pin.worker(), pin.bins(), BinSet::union);
        }
        workers.values().removeIf(BinSet::isEmpty);
    }

    /// Whether or not they are there now.
    public BinSet on(String worker, LaneId lane) {
        return lanes.getOrDefault(lane, Map.of()).getOrDefault(worker, BinSet.EMPTY);
    }

    List<Pin> all() {
        return lanes.entrySet().stream()
                .flatMap(lane -> lane.getValue().entrySet().stream()
                        .map(held -> new Pin(lane.getKey(), held.getValue(), held.getKey())))
                .toList();
    }
}
