package dev.tidewater.api;

import static dev.tidewater.api.Erasure.erase;
import static java.util.Objects.requireNonNull;

import dev.tidewater.internal.graph.CausedBy;
import dev.tidewater.internal.graph.Envelope;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.internal.graph.Rules;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/// Values, each with a key and a logical time. A stream may feed any number of operators.
public final class KeyedStream<K, V> {
    private final Flow flow;
    private final int node;

    KeyedStream(Flow flow, int node) {
        this.flow = flow;
        this.node = node;
    }

    /// Gives this stream's readers the very objects that were made, so that they see each other's changes, as does
    /// the function that emitted them. Use it where none of them minds, for a value that cannot be guarded or to
    /// save the time that guarding takes.
    ///
    /// Call it before adding readers. It holds for this stream alone, and not for those that are derived from it.
    ///
    /// @return this stream
    public KeyedStream<K, V> unguarded() {
        flow.leaveUnguarded(node);
        return this;
    }

    /// Gives each value with the timestamp and the headers of its record. Call it on what [Flow#source] or a bridge
    /// returns, before any other operator.
    public KeyedStream<K, Received<V>> records() {
        if (!flow.isSource(node)) {
            throw new IllegalArgumentException("records() must come straight after flow.source or flow.bridge");
        }
        return opened((envelope, value) -> new Received<>(value, (Envelope) envelope));
    }

    <R> KeyedStream<K, R> opened(Envelope.Opener opener) {
        return flow.add(id -> new Node.Transform(id, node, opener));
    }

    /// Replaces each value.
    public <R> KeyedStream<K, R> map(Function<V, R> function) {
        return transform((_, value) -> requireNonNull(function.apply(value), "map gave null"));
    }

    /// Replaces each value, given its key too.
    public <R> KeyedStream<K, R> mapWithKey(BiFunction<K, V, R> function) {
        return transform((key, value) -> requireNonNull(function.apply(key, value), "map gave null"));
    }

    /// Replaces each value with any number of others, in their order.
    public <R> KeyedStream<K, R> flatMap(String name, Function<V, ? extends Iterable<R>> function) {
        return process(name, new Flattening<>(function));
    }

    /// Keeps the values that pass.
    public KeyedStream<K, V> filter(Predicate<V> test) {
        return transform((_, value) -> test.test(value) ? value : null);
    }

    /// Keeps the values that events caused, and drops those that this stage's timers did. What is written from the
    /// result never waits for other keys' timers, however many fall due together.
    public KeyedStream<K, V> fromEvents() {
        return flow.add(id -> new Node.Transform(id, node, CausedBy.EVENTS));
    }

    /// Keeps the values that [#fromEvents] drops.
    public KeyedStream<K, V> fromTimers() {
        return flow.add(id -> new Node.Transform(id, node, CausedBy.TIMERS));
    }

    <R> KeyedStream<K, R> transform(BiFunction<K, V, @Nullable R> function) {
        return flow.add(id -> new Node.Transform(id, node, erase(function)));
    }

    /// Applies a stateful function. Its state is stored under `name`, and lasts until it is removed or `expiring`
    /// ends it.
    public <R> KeyedStream<K, R> process(String name, KeyedFunction<K, V, R> function, TimeToLive... expiring) {
        if (isSince070(function, List.of(expiring)) && Rules.ofCaller() < Rules.SEVENTH) {
            throw new IllegalArgumentException(
                    "operator '%s' keeps state that nodes before 0.7.0 cannot. Try again once all nodes run this release"
                            .formatted(name));
        }
        KeyedFunction<K, V, R> whole = expiring.length == 0
                        && Collections.disjoint(function.states(), List.of(Timeouts.STATE, Timers.DELETABLE))
                ? function
                : new Expiring<>(function, List.of(expiring), flow.isOfFirstFormat);
        return flow.add(id -> new Node.Keyed(id, node, name, erase(whole)));
    }

    private static boolean isSince070(KeyedFunction<?, ?, ?> function, List<TimeToLive> lives) {
        return function instanceof Collecting
                || function.states().stream()
                        .anyMatch(state -> state instanceof ListState || Timers.DELETABLE.equals(state))
                || lives.stream().anyMatch(life -> life.state() instanceof SortedMapState);
    }

    /// Replaces each value, given a shared table or a view of one as it is at the value's time.
    public <T, R> KeyedStream<K, R> mapWith(String name, TableView<T> view, BiFunction<V, T, R> function) {
        return process(
                name,
                new TableReading<K, V, T, R>(
                        view, (_, value, table) -> requireNonNull(function.apply(value, table), "map gave null")));
    }

    /// Joins each value with one row of a shared table, and drops the values that have none.
    ///
    /// @param rowKey gives the row's key from the value's key and the value
    public <N, T, R> KeyedStream<K, R> join(
            String name, SharedTable<N, T> table, BiFunction<K, V, N> rowKey, BiFunction<V, T, R> joiner) {
        return process(name, new TableReading<K, V, Map<N, T>, R>(table, (key, value, rows) -> {
            T row = rows.get(rowKey.apply(key, value));
            return row == null ? null : requireNonNull(joiner.apply(value, row), "a join gave null");
        }));
    }

    /// The same, but a value that has no row is joined with null.
    public <N, T, R> KeyedStream<K, R> leftJoin(
            String name, SharedTable<N, T> table, BiFunction<K, V, N> rowKey, BiFunction<V, @Nullable T, R> joiner) {
        return process(
                name,
                new TableReading<K, V, Map<N, T>, R>(
                        table,
                        (key, value, rows) -> requireNonNull(
                                joiner.apply(value, rows.get(rowKey.apply(key, value))), "a join gave null")));
    }

    /// Adds up each key's values, and gives the total after each one. The total is kept for good.
    public <A> KeyedStream<K, A> aggregate(String name, Aggregate<V, A> aggregate) {
        return process(name, new RunningTotal<>(aggregate));
    }

    /// The same, but a key starts afresh once it has had no value for `idle`.
    public <A> KeyedStream<K, A> aggregate(String name, Aggregate<V, A> aggregate, Duration idle) {
        RunningTotal<K, V, A> total = new RunningTotal<>(aggregate);
        return process(name, total, total.state().expiresAfter(idle));
    }

    /// Adds up each key's values by window, and gives each window's total when it closes.
    public <A> KeyedStream<K, Windowed<A>> window(String name, Windows<V> windows, Aggregate<V, A> aggregate) {
        return process(name, new FixedWindowing<>(windows, aggregate, !flow.isUnguarded(node)));
    }

    /// Gives all of a key's values in each window, in the order in which they came, when it closes. A value takes
    /// the same time however many its window has, unlike with an aggregate whose total is a list.
    public KeyedStream<K, Windowed<List<V>>> collect(String name, Windows<V> windows, Codec<V> codec) {
        Windows<Collecting.Arrival<V>> same = windows.holding(Collecting.Arrival::value);
        return process(
                name,
                new Collecting<>(
                        codec,
                        piling -> new FixedWindowing<K, Collecting.Arrival<V>, Collecting.Pile>(same, piling, false)));
    }

    /// The same for each of a key's [#sessions].
    public KeyedStream<K, Windowed<List<V>>> collectSessions(String name, Duration gap, Codec<V> codec) {
        long gapMs = Durations.positiveMs("a session's gap", gap);
        return process(
                name,
                new Collecting<>(
                        codec,
                        piling -> new Sessions<K, Collecting.Arrival<V>, Collecting.Pile>(gapMs, piling, false)));
    }

    /// Like [#window], but a window that opens again goes on from its total, so each result replaces the one before.
    ///
    /// @param lateness how far behind logical time a value may be, and so how long a total is kept after its end
    public <A> WithLate<K, Windowed<A>, V> runningWindow(
            String name, Windows<V> windows, Duration lateness, Aggregate<V, A> aggregate) {
        return withLate(name, new RunningWindows<>(windows, new Horizon(lateness), aggregate, !flow.isUnguarded(node)));
    }

    /// Adds up each key's values until none has come for `gap`, and then gives the total.
    public <A> KeyedStream<K, Windowed<A>> sessions(String name, Duration gap, Aggregate<V, A> aggregate) {
        return process(
                name, new Sessions<>(Durations.positiveMs("a session's gap", gap), aggregate, flow.isOfFirstFormat));
    }

    /// Adds up each run of a key's values whose own times are less than `gap` apart, in whatever order they come. A
    /// session lasts from its first value until `gap` after its last.
    ///
    /// It is sent once no value has joined it for `gap` of logical time. A value that joins it later, or joins two
    /// into one, withdraws their results at once, and the whole is sent in the same way.
    ///
    /// @param lateness how far behind logical time a value may be, and so how long a session is kept after its end
    /// @param aggregate must have a merge, which is given the earlier session first
    public <A> WithLate<K, Revision<A>, V> sessionsByOwnTime(
            String name, ToLongFunction<V> timeMs, Duration gap, Duration lateness, Aggregate<V, A> aggregate) {
        long gapMs = Durations.positiveMs("a session's gap", gap);
        return withLate(name, new MergingSessions<>(timeMs, gapMs, new Horizon(lateness), aggregate));
    }

    <R> WithLate<K, R, V> withLate(String name, KeyedFunction<K, V, Either<R, V>> function) {
        KeyedStream<K, Either<R, V>> both = process(name, function);
        // Each value reaches only one of the two streams.
        both.unguarded();
        // The filter keeps the late stream's sinks from waiting for timers. Either way it is one node.
        KeyedStream<K, Either<R, V>> arriving = Rules.ofCaller() >= Rules.SIXTH && flow.mayTimersCause(node)
                ? both.transform((_, either) -> either)
                : both.fromEvents();
        return new WithLate<>(
                both.transform((_, either) -> either instanceof Either.Left<R, V>(R result) ? result : null),
                arriving.transform((_, either) -> either instanceof Either.Right<R, V>(V late) ? late : null));
    }

    /// Puts each key's values in order of a time of their own, by holding each until logical time is `delay` past it.
    public Ordered<K, V> orderBy(String name, ToLongFunction<V> timeMs, Duration delay, Codec<V> codec) {
        KeyedStream<K, Ordering.Sorted<V>> sorted =
                process(name, new Ordering<>(timeMs, Durations.positiveMs("an ordering's delay", delay), codec));
        return new Ordered<>(
                sorted.transform((_, next) -> next.inOrder() ? next.value() : null),
                sorted.transform((_, next) -> next.inOrder() ? null : next.value()));
    }

    /// Drops each value whose key has passed one with the same id less than `within` ago, in logical time. An id is
    /// remembered for just so long: a value that is dropped does not prolong that.
    public <I> KeyedStream<K, V> dropRepeats(String name, Function<V, I> id, Codec<I> idCodec, Duration within) {
        return process(name, new Repeats<>(id, idCodec, Durations.positiveMs("the interval for repeats", within)));
    }

    /// Calls an outside service with each value, and gives the value with the outcome, in a stage called
    /// `call.NAME`. Outcomes are logged, so each value has exactly one result, which is the same on every replay.
    /// The service itself may get a call again after a fault.
    ///
    /// @param codec stores the values while their calls are open
    public <R> KeyedStream<K, Called<V, R>> call(String name, Codec<V> codec, Service<V, R> service) {
        return Calls.add(flow, name, flow.keyCodecOf(node), byKey(codec), service);
    }

    /// Makes this one side of a [Flow#join] or [Flow#merge], under the keys that it has.
    public Side<K, V> byKey(Codec<V> codec) {
        return new Side<>(mapWithKey(Side.Routed::new), codec);
    }

    /// Makes this one side of a [Flow#join] or [Flow#merge], under new keys.
    public <N> Side<N, V> by(Function<V, N> key, Codec<V> codec) {
        return new Side<>(map(value -> new Side.Routed<>(key.apply(value), value)), codec);
    }

    /// Sends each value to a new key, in a stage called `name`.
    public <N> KeyedStream<N, V> keyBy(String name, Function<V, N> key, Codec<N> keyCodec, Codec<V> valueCodec) {
        return flow.exchange(name, List.of(feed(key)), keyCodec, valueCodec);
    }

    Node.Feed feed(Function<V, ?> key) {
        return new Node.Feed(node, erase(key));
    }

    /// Writes each value to a topic, under its key.
    public void sink(String topic, Codec<V> codec) {
        addSink(topic, erase(codec), Node.Sink.Kind.VALUES, null);
    }

    /// Writes a record for each value. The result can give it headers or another key, or make it a tombstone.
    ///
    /// @param value gives the record's value
    public <T> Sink<V> sink(String topic, Function<V, T> value, Codec<T> codec) {
        Sink<V> sink = new Sink<>(this, flow.jobName, topic, value, codec);
        flow.sinks.add(sink);
        return sink;
    }

    void addSink(String topic, Codec<Object> codec, Node.Sink.Kind kind, @Nullable String adopted) {
        flow.add(id -> new Node.Sink(id, node, topic, codec, kind, adopted));
    }
}
