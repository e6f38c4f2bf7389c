package dev.tidewater.tools.chaos;

import static java.util.Objects.requireNonNull;
import static java.util.function.Function.identity;
import static java.util.stream.Collectors.toMap;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Layout;
import dev.tidewater.tools.verify.Logs;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// What the clients saw.
///
/// @param acknowledged each input that Kafka acknowledged, with the offset and timestamp that it gave
/// @param doubtful each input whose send failed, which may be in the log or not
/// @param received what live consumers got from each partition of each sink
record Recording(Map<Partition, Tape> acknowledged, Map<Partition, Tape> doubtful, Map<Partition, Tape> received)
        implements AutoCloseable {
    static Recording in(Path folder, Layout layout) {
        Map<String, Integer> topics =
                new HashMap<>(Map.of(layout.stage(0).topic(), layout.stage(0).partitions()));
        layout.spec().startOffsets().forEach((bridged, starts) -> topics.put(bridged, starts.size()));
        List<Partition> inputs = topics.entrySet().stream()
                .flatMap(topic ->
                        IntStream.range(0, topic.getValue()).mapToObj(index -> new Partition(topic.getKey(), index)))
                .toList();
        List<Partition> sinks = layout.lanes().stream()
                .flatMap(lane -> layout.stage(lane.stage()).sinks(lane.index()).stream())
                .distinct()
                .toList();
        return new Recording(
                tapes(folder, "acknowledged", inputs),
                tapes(folder, "doubtful", inputs),
                tapes(folder, "received", sinks));
    }

    private static Map<Partition, Tape> tapes(Path folder, String name, List<Partition> partitions) {
        return partitions.stream().collect(toMap(identity(), partition -> new Tape(folder, name, partition)));
    }

    static Tape of(Map<Partition, Tape> tapes, Partition partition) {
        return requireNonNull(tapes.get(partition));
    }

    static long count(Map<Partition, Tape> tapes) {
        return tapes.values().stream().mapToLong(Tape::count).sum();
    }

    /// These logs, but with what the live consumers got in place of the sinks.
    Logs asReceived(Logs logs) {
        return new Logs() {
            @Override
            public Map<Partition, Long> ends(List<Partition> partitions) {
                Map<Partition, Long> ends = new HashMap<>(logs.ends(partitions));
                ends.replaceAll((partition, end) -> received.containsKey(partition)
                        ? of(received, partition).end()
                        : end);
                return ends;
            }

            @Override
            public int partitions(String topic, int atFirst) {
                return logs.partitions(topic, atFirst);
            }

            @Override
            public String topicId(String topic) {
                return logs.topicId(topic);
            }

            @Override
            public Cursor open(Partition partition, long offset) {
                return received.containsKey(partition) ? of(received, partition).open() : logs.open(partition, offset);
            }
        };
    }

    @Override
    public void close() {
        Stream.of(acknowledged, doubtful, received)
                .forEach(tapes -> tapes.values().forEach(Tape::close));
    }
}
