package dev.tidewater.core.bridge;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.model.BridgeShare;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Reuse;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.progress.Progress;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/// What the [Progress] of a bridge's lanes adds up to.
public final class Ferries {
    private Ferries() {}

    /// For each partition, the offset before which every record has its copy. Each ferry reads all partitions for its
    /// own lanes, so that is the least of theirs.
    public static Map<Integer, Long> passedByAll(
            Layout layout, Stage bridge, Reuse reuse, Function<LaneId, Progress> ofLane) {
        List<Long> starts = requireNonNull(layout.spec().startOffsets().get(bridge.topic()));
        List<Progress> ferries = IntStream.range(0, bridge.lanes())
                .mapToObj(index -> new LaneId(bridge.index(), index))
                .filter(lane -> BridgeShare.of(layout, lane).hasFerry())
                .map(ofLane)
                .toList();
        Map<Integer, Long> passed = new TreeMap<>();
        IntStream.range(0, starts.size())
                .forEach(partition -> passed.put(partition, reuse.cut(partition, starts.get(partition))));
        ferries.forEach(ferry -> ferry.offsets().keySet().forEach(partition -> passed.putIfAbsent(partition, 0L)));
        passed.replaceAll((partition, start) -> ferries.stream()
                .mapToLong(ferry -> ferry.offsets().getOrDefault(partition, start))
                .min()
                .orElseThrow());
        return passed;
    }
}
