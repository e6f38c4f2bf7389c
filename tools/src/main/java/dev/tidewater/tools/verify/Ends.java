package dev.tidewater.tools.verify;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Where the check stops in each partition, although the job runs on.
///
/// Effects are fixed before their causes: first the ledgers and sinks, and then the lanes. So every release and
/// output within the ends has its handoff record or its input within them too, and one that has none is wrong.
record Ends(Map<Partition, Long> offsets) {
    static Ends fix(Layout layout, Logs logs) {
        Map<Partition, Long> offsets = new HashMap<>(logs.ends(each(
                layout,
                lane -> Stream.concat(
                        Stream.of(layout.ledger(lane)), layout.stage(lane.stage()).sinks(lane.index()).stream()))));
        offsets.putAll(logs.ends(
                each(layout, lane -> Stream.of(layout.stage(lane.stage()).partition(lane.index())))));
        layout.spec()
                .startOffsets()
                .forEach((topic, starts) ->
                        offsets.putAll(logs.ends(IntStream.range(0, logs.partitions(topic, starts.size()))
                                .mapToObj(index -> new Partition(topic, index))
                                .toList())));
        return new Ends(offsets);
    }

    private static List<Partition> each(Layout layout, Function<LaneId, Stream<Partition>> partitions) {
        return layout.lanes().stream().flatMap(partitions).distinct().toList();
    }

    /// Those of a topic's partitions that have an end.
    Stream<Partition> partitions(String topic) {
        return offsets.keySet().stream().filter(partition -> partition.topic().equals(topic));
    }

    long of(Partition partition) {
        return requireNonNull(offsets.get(partition));
    }
}
