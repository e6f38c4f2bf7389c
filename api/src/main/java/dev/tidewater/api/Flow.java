package dev.tidewater.api;

import static dev.tidewater.api.Erasure.erase;
import static java.util.Objects.requireNonNull;

import dev.tidewater.internal.graph.Bridging;
import dev.tidewater.internal.graph.CausedBy;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.internal.graph.OwnTimers;
import dev.tidewater.internal.graph.PartitionKeys;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.internal.registry.Schemas;
import dev.tidewater.internal.table.DeclaredTable;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/// Collects a job's operators.
public final class Flow {
    private final List<Node> nodes = new ArrayList<>();
    private final Set<Integer> unguarded = new HashSet<>();
    private final List<DeclaredTable<?, ?>> tables = new ArrayList<>();

    /// As the job has given them, by the ids of the sources and exchanges.
    private final Map<Integer, Codec<?>> keyCodecs = new HashMap<>();

    final List<Sink<?>> sinks = new ArrayList<>();
    final String jobName;

    /// Whether sessions and expiring values have the cells that Tidewater 0.1.0 gave them.
    final boolean isOfFirstFormat;

    private Flow(String jobName, boolean isOfFirstFormat) {
        this.isOfFirstFormat = isOfFirstFormat;
        this.jobName = jobName;
    }

    /// Runs a job's definition and returns its operators.
    ///
    /// @throws IllegalArgumentException if a parameter is unknown or malformed, or if the job could not run
    public static Graph graphOf(Job job, Map<String, String> params) {
        Graph graph = define(job, params, new Flow(job.name(), false));
        GraphRules.checkCodecs(graph);
        return graph;
    }

    /// The same for a job that Tidewater 0.1.0 created, whose codecs `tidewater migrate` checks instead.
    public static Graph graphOfFirstFormat(Job job, Map<String, String> params) {
        return define(job, params, new Flow(job.name(), true));
    }

    private static Graph define(Job job, Map<String, String> params, Flow flow) {
        Params given = new Params(params);
        Schemas schemas = new Schemas();
        Graph graph = schemas.during(() -> {
            job.define(flow, given);
            given.refuseUnread();
            flow.sinks.forEach(Sink::finish);
            return new Graph(job.name(), List.copyOf(flow.nodes), Set.copyOf(flow.unguarded))
                    .reading(List.copyOf(flow.tables))
                    .using(schemas);
        });
        flow.tables.forEach(DeclaredTable::close);
        GraphRules.check(graph);
        return graph;
    }

    /// Reads a topic that Tidewater creates, keyed by each record's own key. Its producers may use any partitioner.
    public <K, V> KeyedStream<K, V> source(String topic, Codec<K> keyCodec, Codec<V> valueCodec) {
        return source(topic, keyCodec, valueCodec, Partitioning.ANY);
    }

    /// The same, for a topic in which a null value deletes its key. The job sees such a record as `tombstone` of the
    /// key.
    public <K, V> KeyedStream<K, V> source(
            String topic, Codec<K> keyCodec, Codec<V> valueCodec, Function<K, V> tombstone) {
        return source(topic, keyCodec, valueCodec, Partitioning.ANY, tombstone);
    }

    /// Reads a topic that Tidewater creates, and declares how its producers partition their keys.
    public <K, V> KeyedStream<K, V> source(
            String topic, Codec<K> keyCodec, Codec<V> valueCodec, Partitioning partitioning) {
        return addSource(topic, keyCodec, valueCodec, null, partitioning);
    }

    /// The same, with tombstones.
    public <K, V> KeyedStream<K, V> source(
            String topic, Codec<K> keyCodec, Codec<V> valueCodec, Partitioning partitioning, Function<K, V> tombstone) {
        return addSource(topic, keyCodec, valueCodec, erase(tombstone), partitioning);
    }

    private <K, V> KeyedStream<K, V> addSource(
            String topic,
            Codec<K> keyCodec,
            Codec<V> valueCodec,
            @Nullable Function<Object, Object> tombstone,
            Partitioning partitioning) {
        requireNonNull(partitioning, "partitioning");
        return addRoot(
                keyCodec,
                id -> new Node.Source(
                        id,
                        topic,
                        null,
                        erase(keyCodec),
                        erase(valueCodec),
                        tombstone,
                        Bridging.UNDECLARED,
                        partitioning));
    }

    /// Reads `existingTopic`, whatever its partitioner, and never writes to it. Each record is copied to a topic
    /// that Tidewater creates, `JOB.bridge.EXISTING_TOPIC`.
    ///
    /// @param time whether records count at their own timestamps, or when they arrive
    public <K, V> KeyedStream<K, V> bridge(
            String existingTopic, Codec<K> keyCodec, Codec<V> valueCodec, BridgeTime time) {
        return addBridge(existingTopic, keyCodec, valueCodec, null, new Bridging(time));
    }

    /// The same, for a topic in which a null value deletes its key. The job sees such a record as `tombstone` of the
    /// key.
    public <K, V> KeyedStream<K, V> bridge(
            String existingTopic, Codec<K> keyCodec, Codec<V> valueCodec, BridgeTime time, Function<K, V> tombstone) {
        return addBridge(existingTopic, keyCodec, valueCodec, erase(tombstone), new Bridging(time));
    }

    /// Bridges a topic with `LogAppendTime`, whose records count at the brokers' timestamps. A new job that bridges
    /// any other topic this way is refused, and has to give a [BridgeTime].
    public <K, V> KeyedStream<K, V> bridge(String existingTopic, Codec<K> keyCodec, Codec<V> valueCodec) {
        return addBridge(existingTopic, keyCodec, valueCodec, null, Bridging.UNDECLARED);
    }

    /// The same, with tombstones.
    public <K, V> KeyedStream<K, V> bridge(
            String existingTopic, Codec<K> keyCodec, Codec<V> valueCodec, Function<K, V> tombstone) {
        return addBridge(existingTopic, keyCodec, valueCodec, erase(tombstone), Bridging.UNDECLARED);
    }

    /// Bridges a topic whose records have no keys, or none that matter. Each gets the number of its partition as its
    /// key, and so keeps its order. Use [KeyedStream#keyBy] to key it by its contents.
    public <V> KeyedStream<Integer, V> keylessBridge(String existingTopic, Codec<V> valueCodec, BridgeTime time) {
        Codec<Integer> keys = erase(PartitionKeys.CODEC);
        return bridge(existingTopic, keys, valueCodec, time);
    }

    /// Has a bridge begin each partition at its first record whose timestamp is this time or later, and not at its
    /// oldest. That matters only when the job first gets the topic. Upgrades and restores go on where it was.
    public void startAt(String bridgedTopic, Instant time) {
        setStart(bridgedTopic, time.equals(Instant.MAX) ? new Bridging.Start.AtEnd() : new Bridging.Start.AtTime(time));
    }

    /// The same, but it begins where the topic ends when the job is created.
    public void startAtEnd(String bridgedTopic) {
        setStart(bridgedTopic, new Bridging.Start.AtEnd());
    }

    /// The same, but it begins at the offsets that a consumer group has committed when the job is created. The group
    /// must have no members then, and is never changed.
    public void startAtGroup(String bridgedTopic, String group) {
        if (group.isBlank()) {
            throw new IllegalArgumentException("the group at which '" + bridgedTopic + "' starts needs a name");
        }
        setStart(bridgedTopic, new Bridging.Start.AtGroup(group));
    }

    private void setStart(String bridgedTopic, Bridging.Start start) {
        Node.Source source = Bridging.sourceOf(nodes, bridgedTopic);
        if (source.bridging().isTable()) {
            throw new IllegalArgumentException(
                    "the table '" + bridgedTopic + "' needs all of its rows, so it has no start");
        }
        nodes.set(source.id(), source.with(source.bridging().from(start)));
    }

    private <K, V> KeyedStream<K, V> addBridge(
            String topic,
            Codec<K> keyCodec,
            Codec<V> valueCodec,
            @Nullable Function<Object, Object> tombstone,
            Bridging bridging) {
        String copies = Node.Source.copiesOf(jobName, topic);
        return addRoot(
                keyCodec,
                id -> new Node.Source(
                        id, copies, topic, erase(keyCodec), erase(valueCodec), tombstone, bridging, Partitioning.ANY));
    }

    /// Says what a bridge does with another job's copies in its topic. It is needed only if the bridge has stopped at
    /// one, and `status` asks for it.
    public void foreignCopies(String bridgedTopic, ForeignCopies copies) {
        Node.Source source = Bridging.sourceOf(nodes, bridgedTopic);
        nodes.set(source.id(), source.with(source.bridging().with(copies)));
    }

    /// Reads a small topic that exists already as a table which every key can read, such as rules or a model. A null
    /// value deletes its key. What the topic holds when the job first runs is loaded before any event.
    ///
    /// A later change takes effect [SharedTable#USUAL_DELAY] after its timestamp, rounded up to a whole second.
    public <K, V> SharedTable<K, V> sharedTable(String existingTopic, Codec<K> keyCodec, Codec<V> valueCodec) {
        return sharedTable(existingTopic, keyCodec, valueCodec, SharedTable.USUAL_DELAY);
    }

    /// The same, with another delay.
    ///
    /// @param delay from 2 s to 1 h. Events go on for a second less than this while the topic cannot be read or the
    ///     job has no leader, and then wait.
    public <K, V> SharedTable<K, V> sharedTable(
            String existingTopic, Codec<K> keyCodec, Codec<V> valueCodec, Duration delay) {
        DeclaredTable<K, V> table = new DeclaredTable<>(existingTopic, keyCodec, valueCodec, delay);
        tables.add(table);
        return table;
    }

    /// Reads a topic that exists already as a table of any size, whose rows are looked up by their keys. A null value
    /// deletes its key. The topic is read by a [bridge][#bridge].
    public <K, V> KeyedTable<K, V> keyedTable(
            String existingTopic, Codec<K> keyCodec, Codec<V> valueCodec, TableTime time) {
        KeyedStream<K, Object> records = addBridge(
                existingTopic, keyCodec, erase(valueCodec), _ -> KeyedTable.Tombstone.DELETED, time.bridging());
        return new KeyedTable<>(records, keyCodec, valueCodec);
    }

    /// Joins each value with the row that its key has at the value's time, in a stage called `name`. It drops the
    /// values that have none.
    public <K, V, T, R> KeyedStream<K, R> join(
            String name, Side<K, V> values, KeyedTable<K, T> table, BiFunction<V, T, R> joiner) {
        return lookUp(name, values, table, (value, row) -> joiner.apply(value, requireNonNull(row)), true);
    }

    /// The same, but a value that has no row is joined with null.
    public <K, V, T, R> KeyedStream<K, R> leftJoin(
            String name, Side<K, V> values, KeyedTable<K, T> table, BiFunction<V, @Nullable T, R> joiner) {
        return lookUp(name, values, table, joiner, false);
    }

    private <K, V, T, R> KeyedStream<K, R> lookUp(
            String name,
            Side<K, V> values,
            KeyedTable<K, T> table,
            BiFunction<V, @Nullable T, R> joiner,
            boolean needsRow) {
        LookingUp<K, V, T, R> rows = new LookingUp<>(new ValueState<>("row", table.valueCodec), joiner, needsRow);
        return merge(name, table.keyCodec, table.changes(), values)
                .process(
                        name,
                        Rules.ofCaller() >= Rules.SIXTH
                                ? new LatestRows<>(rows, ProtobufKeys.emptyIn(table.keyCodec))
                                : rows);
    }

    /// Brings two streams together by key, in order of time, in a stage called `name`.
    public <K, L, R> KeyedStream<K, Either<L, R>> merge(
            String name, Codec<K> keyCodec, Side<K, L> left, Side<K, R> right) {
        List<Node.Feed> feeds = List.of(left.feed(Either.Left::new), right.feed(Either.Right::new));
        Codec<Either<L, R>> either = new EitherCodec<>(left.codec, right.codec);
        return exchange(name, feeds, keyCodec, Side.<K, Either<L, R>>withoutKey(either))
                .map(Side.Routed::value);
    }

    /// Gives every pair of a left and a right value with one key whose times are less than `within` apart, at the
    /// time of the later one.
    public <K, L, R> KeyedStream<K, Joined<L, R>> join(
            String name, Codec<K> keyCodec, Side<K, L> left, Side<K, R> right, Duration within) {
        long withinMs = Durations.positiveMs("a join's interval", within);
        return merge(name, keyCodec, left, right).process(name, new Joining<>(left.codec, right.codec, withinMs));
    }

    /// The same, however far apart they are. It keeps every value of both sides for good.
    public <K, L, R> KeyedStream<K, Joined<L, R>> joinUnbounded(
            String name, Codec<K> keyCodec, Side<K, L> left, Side<K, R> right) {
        return merge(name, keyCodec, left, right)
                .process(name, new Joining<>(left.codec, right.codec, Joining.FOR_EVER));
    }

    /// Gives every pair of a left and a right value with one key, once for each window that has both, at the time of
    /// the later one. A value is late if one of its windows has closed. It still counts in those that are open.
    public <K, L, R> WithLate<K, Windowed<Joined<L, R>>, Either<L, R>> windowJoin(
            String name, Codec<K> keyCodec, Side<K, L> left, Side<K, R> right, Windows<Either<L, R>> windows) {
        return merge(name, keyCodec, left, right).withLate(name, new WindowJoining<>(left.codec, right.codec, windows));
    }

    /// Brings streams of one type together under the keys that they have, in order of time, in a stage called `name`.
    public <K, V> KeyedStream<K, V> union(
            String name, Codec<K> keyCodec, Codec<V> valueCodec, List<KeyedStream<K, V>> streams) {
        if (streams.isEmpty()) {
            throw new IllegalArgumentException("the union '" + name + "' has no streams");
        }
        List<Node.Feed> feeds = streams.stream()
                .map(stream -> stream.byKey(valueCodec).feed(value -> value))
                .toList();
        return exchange(name, feeds, keyCodec, Side.<K, V>withoutKey(valueCodec))
                .map(Side.Routed::value);
    }

    <K, V> KeyedStream<K, V> exchange(String name, List<Node.Feed> feeds, Codec<K> keyCodec, Codec<V> valueCodec) {
        Codec<Object> keys = erase(ProtobufKeys.around(keyCodec));
        return addRoot(
                keyCodec,
                id -> Schemas.inStage(name, () -> new Node.Exchange(id, feeds, name, keys, erase(valueCodec))));
    }

    boolean isSource(int node) {
        return nodes.get(node) instanceof Node.Source;
    }

    void leaveUnguarded(int node) {
        unguarded.add(node);
    }

    boolean isUnguarded(int node) {
        return unguarded.contains(node);
    }

    private <K, V> KeyedStream<K, V> addRoot(Codec<K> keyCodec, IntFunction<Node> withId) {
        keyCodecs.put(nodes.size(), keyCodec);
        return add(withId);
    }

    <K> Codec<K> keyCodecOf(int node) {
        return erase(requireNonNull(keyCodecs.get(Graph.rootAmong(nodes, node).id())));
    }

    <K, V> KeyedStream<K, V> add(IntFunction<Node> withId) {
        Node node = withId.apply(nodes.size());
        nodes.add(node);
        return new KeyedStream<>(this, node.id());
    }

    /// Whether a timer of its stage can cause any of a node's values.
    boolean mayTimersCause(int node) {
        return switch (nodes.get(node)) {
            case Node.Keyed keyed -> OwnTimers.emitsOnTimers(keyed.function()) || mayTimersCause(keyed.input());
            case Node.Transform step -> !step.function().equals(CausedBy.EVENTS) && mayTimersCause(step.input());
            case Node.Source _, Node.Exchange _, Node.Sink _ -> false;
        };
    }
}
