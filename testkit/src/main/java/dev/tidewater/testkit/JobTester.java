package dev.tidewater.testkit;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Headers;
import dev.tidewater.api.Job;
import dev.tidewater.internal.graph.Adoption;
import dev.tidewater.internal.graph.CallNames;
import dev.tidewater.internal.graph.Callee;
import dev.tidewater.internal.graph.CodecFlaws;
import dev.tidewater.internal.graph.Combination;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.GraphChange;
import dev.tidewater.internal.graph.GraphShape;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.internal.graph.PartitionKeys;
import dev.tidewater.internal.graph.StateHistory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Runs a job in a unit test, with no broker. Time starts at 0 and moves only when the test moves it.
///
/// Whenever output is read, a second run replays the input so far, with its state moved to a new instance of the job
/// before every input, and each call stopped at its reads of state and made again. If the two runs differ in output or
/// state, or the job catches such a stop, the read fails with an [AssertionError]. So it does if a value in
/// state had one object in two places, and the job changes one of the two copies that it gets back.
///
/// The job runs in UTC and `Locale.US`, as on workers.
///
/// As on a cluster, a stage after a `keyBy`, `merge` or `join` sees a value only once time has moved past it.
/// A bridge that has declared own timestamps gives the job a record only once time is more than the declared lateness
/// past its timestamp.
public final class JobTester {
    private record Applied(TestedSource.Sent sent, List<Output> outputs) {}

    /// Oldest first.
    private final List<Graph> versions = new ArrayList<>();

    private final TestedRegistry registry = new TestedRegistry();
    private final TestedCalls calls = new TestedCalls();
    private final Instance live;
    private final Instance replay;
    private final TestedTables tables;
    private final Map<String, Map<ByteBuffer, Long>> changedMs = new HashMap<>();
    private final Queue<Applied> unreplayed = new ArrayDeque<>();

    /// The sources that have got past their start.
    private final Set<String> begun = new HashSet<>();

    private long timeMs;
    private long offset;

    /// Starts a job with parameters.
    ///
    /// @param job makes a new instance each time, such as `MyJob::new`
    public JobTester(Supplier<? extends Job> job, Map<String, String> params) {
        Supplier<Graph> graphs = () -> define(job, params);
        versions.add(graphs.get());
        CodecFlaws.refuseAny(graph());
        live = new Instance(graphs);
        replay = new Instance(graphs);
        replay.keepStateCold();
        tables = new TestedTables(graph(), registry, List.of(live.tables, replay.tables));
    }

    public JobTester(Supplier<? extends Job> job) {
        this(job, Map.of());
    }

    private Graph define(Supplier<? extends Job> job, Map<String, String> params) {
        return registry.serve(FixedDefaults.during(() -> Flow.graphOf(job.get(), params)));
    }

    private Graph graph() {
        return versions.getLast();
    }

    /// Has another version take over the state, timers and open windows, as `tidewater upgrade` does. It moves time on
    /// by a millisecond, which is when the version begins.
    ///
    /// @param params all of the new version's
    /// @param dropState the operators, and as `OPERATOR/STATE` the states, whose contents are given up
    /// @throws IllegalArgumentException with the command's reasons, if the version does not fit
    public void upgrade(Supplier<? extends Job> job, Map<String, String> params, String... dropState) {
        GraphChange change = new GraphChange(graph(), define(job, params), Set.copyOf(List.of(dropState)));
        change.refusal(() -> GraphShape.timedBy(List.of(), versions))
                .or(() -> GraphChange.refusalForState(new StateHistory(graph(), () -> versions, _ -> false)
                        .obstaclesTo(change.declared(), change.dropped())))
                .ifPresent(reason -> {
                    throw new IllegalArgumentException(reason);
                });
        checkReplay();
        Graph next = change.next();
        versions.add(next);
        tables.takeCodecsOf(next);
        Supplier<Graph> graphs =
                () -> define(job, params).numbered(next.numbering()).within(next.wiring());
        live.upgrade(graphs, timeMs + 1);
        replay.upgrade(graphs, timeMs + 1);
        advanceTo(timeMs + 1);
    }

    public void upgrade(Supplier<? extends Job> job) {
        upgrade(job, Map.of());
    }

    /// Drops all of a key's state, timers and open windows, as `tidewater erase` does. It moves time on by a
    /// millisecond, which is when that happens.
    ///
    /// @param stages their names, or the topics that they read. With none, it erases in all.
    public <K> void erase(K key, Codec<K> keyCodec, String... stages) {
        Set<Integer> numbers = Stream.of(stages).map(this::stageNamed).collect(Collectors.toSet());
        checkReplay();
        for (Instance instance : List.of(live, replay)) {
            instance.erase(encode(keyCodec, key), stage -> numbers.isEmpty() || numbers.contains(stage), timeMs + 1);
        }
        advanceTo(timeMs + 1);
    }

    private int stageNamed(String name) {
        return graph().declaredNodes().stream()
                .filter(node -> (node instanceof Node.Exchange exchange
                                && exchange.name().equals(name))
                        || (node instanceof Node.Source source
                                && (name.equals(source.topic()) || name.equals(source.bridgedTopic()))))
                .map(root -> graph().stageOf(root.id()))
                .findAny()
                .orElseThrow(() -> new IllegalArgumentException("the job has no stage '" + name + "'"));
    }

    /// Sends a record to a source, a bridged topic or a shared table, through the job's own codecs. What a table is
    /// sent before any input, and before time moves, is loaded first. A later change waits for the table's delay.
    /// The key for a keyless bridge is the number of a partition.
    public void send(String topic, Object key, Object value) {
        if (tables.has(topic)) {
            tables.send(topic, timeMs, key, value);
        } else {
            send(topic, key, value, Headers.NONE);
        }
    }

    /// Sends a record with headers to a source or a bridged topic.
    public void send(String topic, Object key, Object value, Headers headers) {
        encodeAndSend(source(topic), timeMs, key, value, headers);
    }

    /// Sends a record with a Kafka timestamp of its own to a bridged topic. It arrives at the tester's present time.
    /// Records that are sent before time first moves are the topic's history, which is never late.
    ///
    /// @param timestampMs negative for a record that has none
    public void send(String topic, Object key, Object value, long timestampMs) {
        send(topic, key, value, timestampMs, Headers.NONE);
    }

    /// The same, with headers.
    public void send(String topic, Object key, Object value, long timestampMs, Headers headers) {
        Node.Source source = source(topic);
        if (source.bridging().declaredTime() == null) {
            throw new IllegalArgumentException(
                    "records of '" + topic
                            + "' take the time at which they are sent: call advanceTo first, or bridge the topic with a BridgeTime");
        }
        encodeAndSend(source, timestampMs, key, value, headers);
    }

    private void encodeAndSend(Node.Source source, long stampMs, Object key, Object value, Headers headers) {
        sendTo(source, stampMs, encode(source.keyCodec(), key), encode(source.valueCodec(), value), headers);
    }

    /// The bytes that a producer with this codec would write, for [#sendBytes]. With [Codecs#registry], its schema gets
    /// an id in the tester's own registry, so a test can send records of older or newer schemas than the job's.
    public <T> byte[] encode(Codec<T> codec, T value) {
        return FixedDefaults.during(() -> Codecs.encode(registry.clientOf(codec), value));
    }

    private void sendTo(
            Node.Source source, long stampMs, byte @Nullable [] key, byte @Nullable [] value, Headers headers) {
        if (begun.contains(source.topic()) || tested(source).beginsAt(timeMs, stampMs)) {
            begun.add(source.topic());
            apply(tested(source).event(offset++, timeMs, stampMs, key, value, headers));
        }
    }

    /// Sends a tombstone: a record with this key and a null value.
    public void delete(String topic, Object key) {
        if (tables.has(topic)) {
            tables.send(topic, timeMs, key, null);
        } else {
            sendBytes(topic, encode(source(topic).keyCodec(), key), null);
        }
    }

    /// Sends a record as it is, which may be malformed.
    public void sendBytes(String topic, byte @Nullable [] key, byte @Nullable [] value) {
        if (tables.has(topic)) {
            tables.sendBytes(topic, timeMs, key, value);
        } else {
            boolean isGivenKey = key == null && PartitionKeys.areGiven(graph(), topic);
            sendTo(source(topic), timeMs, isGivenKey ? Codecs.encode(Codecs.ints(), 0) : key, value, Headers.NONE);
        }
    }

    private TestedSource tested(Node.Source source) {
        return new TestedSource(
                new Lane(graph().stageOf(source.id()), 0),
                source.bridging(),
                changedMs.computeIfAbsent(source.topic(), _ -> new HashMap<>()));
    }

    private Node.Source source(String topic) {
        if (tables.has(topic)) {
            throw new IllegalArgumentException("a shared table's records take the time at which they are sent");
        }
        for (Node root : graph().declaredNodes()) {
            if (root instanceof Node.Source source
                    && (topic.equals(source.topic()) || topic.equals(source.bridgedTopic()))) {
                return source;
            }
        }
        throw new IllegalArgumentException("the job does not read topic '" + topic + "'");
    }

    /// Moves time on, and fires the timers on the way.
    public void advance(Duration duration) {
        advanceTo(timeMs + duration.toMillis());
    }

    /// Moves time on to `newTimeMs`, and fires the timers on the way.
    public void advanceTo(long newTimeMs) {
        if (newTimeMs < timeMs) {
            throw new IllegalArgumentException("time cannot go back from " + timeMs + " to " + newTimeMs);
        }
        timeMs = newTimeMs;
        for (Node node : graph().nodes()) {
            if (node instanceof Node.Source source) {
                apply(tested(source).tick(offset++, timeMs));
            }
        }
    }

    private void apply(TestedSource.Sent sent) {
        tables.endLoading();
        unreplayed.add(new Applied(sent, live.accept(sent)));
    }

    /// Hands all state and timers, as bytes, to a new instance of the job, as a move or a recovery does.
    public void moveState() {
        live.move();
    }

    /// Everything that a sink has been given so far. In an adopted sink, each time is the record's timestamp.
    public <K, V> List<Emitted<K, V>> output(String topic, Codec<K> keyCodec, Codec<V> valueCodec) {
        return records(topic, keyCodec, valueCodec).stream()
                .map(record -> new Emitted<>(
                        record.key(),
                        requireNonNull(record.value(), "the sink has a tombstone: read it with records(...)"),
                        record.timeMs()))
                .toList();
    }

    /// The same, with headers and tombstones.
    public <K, V> List<Written<K, V>> records(String topic, Codec<K> keyCodec, Codec<V> valueCodec) {
        Node.Sink sink = versions.stream()
                .flatMap(version -> version.nodes().stream())
                .flatMap(node -> node instanceof Node.Sink each ? Stream.of(each) : Stream.empty())
                .filter(each -> each.namedTopic().equals(topic))
                .findAny()
                .orElseThrow(() -> new IllegalArgumentException("the job has no sink for topic '" + topic + "'"));
        boolean isAdopted = sink.adopted() != null;
        List<Output> written = written(sink.topic());
        return FixedDefaults.during(() -> written.stream()
                .map(output -> new Written<K, V>(
                        Codecs.decode(registry.clientOf(keyCodec), requireNonNull(output.key())),
                        output.value() == null ? null : Codecs.decode(registry.clientOf(valueCodec), output.value()),
                        isAdopted ? output.headers().filter(Adoption::isPassedOn) : output.headers(),
                        isAdopted ? Adoption.timestampIn(output.headers(), output.timeMs()) : output.timeMs()))
                .toList());
    }

    /// The calls with this name that the job has made, and that the test has yet to end, oldest first. The job's
    /// own client is never used. A call is made once time has moved past its value, and its result comes once time
    /// has moved 2 ms past its end.
    ///
    /// @param codec that of the values, as the job has given it
    public <V> List<TestedCall<V>> calls(String name, Codec<V> codec) {
        CallNames names = new CallNames(graph().name(), name);
        if (Callee.in(graph(), name).isEmpty()) {
            throw new IllegalArgumentException("the job has no call '" + name + "'");
        }
        return calls.openIn(written(names.requests()), codec, (key, value) -> sendBytes(names.answers(), key, value));
    }

    /// Whether workers may add up values before they send them to the stage with this name.
    public boolean combines(String stage) {
        return graph().declaredNodes().stream()
                .filter(root -> root instanceof Node.Exchange exchange
                        && exchange.name().equals(stage))
                .map(root -> Combination.provenAt(graph(), root.id()) != null)
                .findAny()
                .orElseThrow(() -> new IllegalArgumentException("the job has no stage '" + stage + "'"));
    }

    /// Every input that has been rejected so far, with its reason.
    public List<Output> rejects() {
        return written(graph().rejectsTopic());
    }

    /// What the job has counted under a name so far, in all stages. See [dev.tidewater.api.Context#count].
    public long count(String name) {
        checkReplay();
        return live.stores().stream()
                .mapToLong(store -> store.counters().getOrDefault(name, 0L))
                .sum();
    }

    /// How many values, map entries and timers the job holds. Use it to show that state does not pile up.
    public int stateSize() {
        checkReplay();
        return live.stores().stream().mapToInt(store -> store.sizeIn(graph())).sum();
    }

    private List<Output> written(String topic) {
        checkReplay();
        return live.outputs.stream()
                .filter(output -> output.topic().equals(topic))
                .toList();
    }

    private void checkReplay() {
        // A job that reads the wall clock must see another millisecond the second time.
        long wallMs = System.currentTimeMillis();
        while (System.currentTimeMillis() == wallMs) {
            Thread.onSpinWait();
        }
        while (!unreplayed.isEmpty()) {
            Applied first = unreplayed.remove();
            replay.move();
            List<Output> again = replay.accept(first.sent());
            if (!again.equals(first.outputs())) {
                throw notDeterministic("the input at time %d gave %s, but on replay %s"
                        .formatted(first.sent().input().timestampMs(), first.outputs(), again));
            }
        }
        if (!live.stores().equals(replay.stores())) {
            throw notDeterministic("a replay left other state or timers, or other counts");
        }
    }

    private static AssertionError notDeterministic(String evidence) {
        return new AssertionError(
                "The job is not deterministic: " + evidence
                        + ". Look for a field that changes or another side effect, a clock, random numbers, or a codec whose bytes vary.");
    }
}
