package dev.tidewater.sim.invariant;

import static java.util.stream.Collectors.toSet;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.sim.log.Brokers;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.testkit.Input;
import dev.tidewater.testkit.Lane;
import dev.tidewater.testkit.Output;
import dev.tidewater.testkit.Reference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Jobs that start from each other's savepoints together send what a single run over all input would. That run has one
/// lane, takes the producers' records in the order of their timestamps, and knows nothing of savepoints.
public final class SuccessorsAnswerAsOne implements Invariant {
    private static final long END_OF_TIME_MS = 1L << 50;

    private record Event(int stage, int partition, Stored record) {}

    private final Graph graph;
    private final List<Event> events = new ArrayList<>();
    private final List<Output> sent = new ArrayList<>();
    private final Set<Partition> watched = new HashSet<>();
    private final Map<String, Integer> partitions = new HashMap<>();
    private final List<Output> due = new ArrayList<>();

    public SuccessorsAnswerAsOne(Graph graph) {
        this.graph = graph;
    }

    /// Takes in the record that a producer has just appended for a stage.
    public void onProduced(int stage, SimPartition partition) {
        events.add(new Event(
                stage, partition.name().index(), partition.records().getLast().keyedFor(graph, partition.name())));
    }

    /// Only a restore with lanes that are no multiple of the sinks' partitions may move keys among those.
    public void onKeysMoved() {
        partitions.clear();
    }

    public void watchSinks(Layout layout, Brokers brokers) {
        layout.lanes().stream()
                .flatMap(lane -> layout.stage(lane.stage()).sinks(lane.index()).stream())
                .filter(watched::add)
                .forEach(sink -> brokers.partition(sink).observe(stored -> {
                    Stored.Payload payload = stored.payload();
                    OutputPosition at =
                            OutputPosition.read(Slice.of(payload.headers().get(OutputPosition.HEADER)));
                    if (!sink.topic().equals(graph.rejectsTopic())) {
                        Integer before = partitions.put(
                                sink.topic() + " " + at.stage() + " " + hex(payload.key()), sink.index());
                        if (before != null && before != sink.index()) {
                            throw broken("key " + hex(payload.key()) + " has moved from partition " + before + " to "
                                    + sink);
                        }
                    }
                    sent.add(new Output(
                            sink.topic(),
                            new Lane(at.stage(), 0),
                            at.timeMs(),
                            payload.key(),
                            payload.value(),
                            null,
                            payload.jobsHeaders()));
                }));
    }

    /// Makes the single run, once all input has been produced.
    public void endInput() {
        Reference run = new Reference(graph, 1, (_, _) -> 0, due::add);
        events.sort(Comparator.<Event>comparingLong(event -> event.record().timestampMs())
                .thenComparingInt(Event::partition));
        long offset = 0;
        for (Event event : events) {
            Stored record = event.record();
            run.accept(
                    new Lane(event.stage(), 0),
                    Input.event(
                                    offset++,
                                    record.timestampMs(),
                                    record.payload().key(),
                                    record.payload().value())
                            .in(record.envelope(false)));
        }
        run.times().sourceLanes().forEach(lane -> run.accept(lane, Input.tick(Long.MAX_VALUE, END_OF_TIME_MS)));
    }

    /// How the jobs' own sinks differ from that run, if they do.
    public Optional<String> difference() {
        Set<String> topics = graph.nodes().stream()
                .flatMap(node -> node instanceof Node.Sink sink ? Stream.of(sink.topic()) : Stream.empty())
                .collect(toSet());
        return difference(
                due.stream(), sent.stream().filter(output -> isReject(output) || topics.contains(output.topic())), "");
    }

    /// The same for the sinks with a prefix, which have only the output from a time on.
    public Optional<String> difference(String prefix, long fromMs) {
        return difference(
                due.stream().filter(output -> !isReject(output) && output.timeMs() >= fromMs),
                sent.stream().filter(output -> output.topic().startsWith(prefix)),
                prefix);
    }

    private Optional<String> difference(Stream<Output> expected, Stream<Output> found, String prefix) {
        Map<String, List<String>> wanted = byKey(expected, prefix);
        Map<String, List<String>> got = byKey(found, "");
        return Stream.concat(wanted.keySet().stream(), got.keySet().stream())
                .filter(key -> !Objects.equals(wanted.get(key), got.get(key)))
                .findFirst()
                .map(key -> key
                        + fromFirstDifference(got.getOrDefault(key, List.of()), wanted.getOrDefault(key, List.of())));
    }

    private static String fromFirstDifference(List<String> got, List<String> wanted) {
        int equal = Arrays.mismatch(got.toArray(), wanted.toArray());
        return " has %s after %d records, and should have %s"
                .formatted(
                        got.stream().skip(equal).limit(4).toList(),
                        equal,
                        wanted.stream().skip(equal).limit(4).toList());
    }

    /// When and where a record is rejected may depend on the lanes.
    private Map<String, List<String>> byKey(Stream<Output> outputs, String prefix) {
        Map<String, List<String>> values = new TreeMap<>();
        outputs.forEach(output -> {
            List<String> own =
                    values.computeIfAbsent(prefix + output.topic() + " " + hex(output.key()), _ -> new ArrayList<>());
            own.add((isReject(output) ? "" : output.timeMs() + ":") + hex(output.value()) + output.headers());
            if (isReject(output)) {
                Collections.sort(own);
            }
        });
        return values;
    }

    private boolean isReject(Output output) {
        return output.topic().equals(graph.rejectsTopic());
    }

    private static String hex(byte @Nullable [] bytes) {
        return bytes == null ? "null" : HexFormat.of().formatHex(bytes);
    }
}
