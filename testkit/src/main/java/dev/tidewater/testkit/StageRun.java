package dev.tidewater.testkit;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.internal.graph.Envelope;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.JobEnvironment;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.internal.graph.RejectedChange;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.internal.guard.Guard;
import dev.tidewater.internal.sharing.Trials;
import dev.tidewater.internal.table.TableVersion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Applies one lane's events and timers, each either wholly or as a reject.
final class StageRun {
    private record Upgrade(Predicate<byte[]> keys, long fromMs, Topology topology) {}

    private record Erasure(long timeMs, Predicate<byte[]> keys) {}

    private final Lane lane;
    private final Consumer<Output> onOutput;
    private final Consumer<ExchangeRecord> onExchange;
    private final Store store = new Store();
    private final ColdCells cold = new ColdCells();
    private final SharedParts sharedParts = new SharedParts();
    private final Inheritance inheritance = new Inheritance();
    private final List<Upgrade> upgrades = new ArrayList<>();
    /// Those that have yet to be carried out.
    private final Queue<Erasure> erasures = new PriorityQueue<>(Comparator.comparingLong(Erasure::timeMs));

    private Topology topology;
    private boolean isRehearsing;
    private long startMs = Long.MIN_VALUE;
    private long stopMs = Long.MAX_VALUE;
    private Decisions decisions = new Decisions();
    private final TableVersion noTables = new TableVersion(Map.of());
    private LongFunction<TableVersion> tables = _ -> noTables;

    StageRun(Topology topology, Lane lane, Consumer<Output> onOutput, Consumer<ExchangeRecord> onExchange) {
        this.topology = topology;
        this.lane = lane;
        this.onOutput = onOutput;
        this.onExchange = onExchange;
    }

    int stage() {
        return lane.stage();
    }

    Store store() {
        return store;
    }

    ColdCells cold() {
        return cold;
    }

    SharedParts sharedParts() {
        return sharedParts;
    }

    void startFrom(EarlierState state) {
        inheritance.startFrom(state);
    }

    void readTables(LongFunction<TableVersion> byTime) {
        tables = byTime;
    }

    void follow(Decisions recorded) {
        decisions = recorded;
    }

    /// Has no input or timer of this time or later change its state.
    void stopAt(long timeMs) {
        stopMs = timeMs;
    }

    /// Has no input before this time run. The result takes the state that those inputs have left.
    StateVisitor startAt(long timeMs) {
        startMs = timeMs;
        return new StateVisitor() {
            @Override
            public void onValue(int node, String state, byte[] key, byte[] entry, byte[] value) {
                store.cells().put(new Store.Cell(new Bytes(key), node, state, new Bytes(entry)), new Bytes(value));
            }

            @Override
            public void onTimer(int node, byte[] key, long dueMs, long tag) {
                store.timers().add(new Timer(dueMs, new Bytes(key), node, tag));
            }
        };
    }

    void show(StateVisitor visitor) {
        store.cells()
                .forEach((cell, value) ->
                        visitor.onValue(cell.node(), cell.state(), cell.keyBytes(), cell.entryBytes(), value.array()));
        store.timers()
                .forEach(timer -> visitor.onTimer(timer.node(), timer.key().array(), timer.timeMs(), timer.tag()));
    }

    /// Hands the state to another instance of the job's newest version, as a move does.
    void moveTo(Topology instance) {
        if (upgrades.isEmpty()) {
            topology = instance;
        } else {
            upgrades.set(
                    0,
                    new Upgrade(upgrades.getFirst().keys(), upgrades.getFirst().fromMs(), instance));
        }
    }

    /// Has a later version of the job handle some keys from a time on, whatever earlier calls have said.
    void upgrade(Predicate<byte[]> keys, long fromMs, Graph graph) {
        Topology before = upgrades.isEmpty() ? topology : upgrades.getFirst().topology();
        upgrades.addFirst(new Upgrade(
                keys, fromMs, new Topology(graph.within(before.graph().wiring().extendedBy(graph)))));
        // A version that replaces others before they begin carries out their erasures.
        for (Erasure later :
                erasures.stream().filter(each -> each.timeMs() > fromMs).toList()) {
            erasures.remove(later);
            erase(later.keys().and(keys), fromMs);
            erase(later.keys().and(keys.negate()), later.timeMs());
        }
    }

    /// Has some keys lose their cells and timers, before anything of a time runs.
    void erase(Predicate<byte[]> keys, long timeMs) {
        erasures.add(new Erasure(timeMs, keys));
    }

    private Topology versionFor(byte[] key, long timeMs) {
        for (Upgrade upgrade : upgrades) {
            if (upgrade.fromMs() <= timeMs && upgrade.keys().test(key)) {
                return upgrade.topology();
            }
        }
        return topology;
    }

    /// The number of the rules for a key at a time.
    int rules(byte[] key, long timeMs) {
        return graph(key, timeMs).rules();
    }

    /// The version that handles a key at a time.
    Graph graph(byte[] key, long timeMs) {
        return versionFor(key, timeMs).graph();
    }

    /// The source or exchange of this stage, in the version that handles a key at a time.
    Node root(byte[] key, long timeMs) {
        return requireNonNull(versionFor(key, timeMs).roots().get(lane.stage()));
    }

    /// Rejects a source's record if its key cannot be read, in the version that handles it at a time.
    void checkKey(long timeMs, byte[] cause, byte[] key, byte @Nullable [] value) {
        attempt(timeMs, cause, new Bytes(key), value, Envelope.NONE, _ -> {});
    }

    /// Fires every timer up to and including `timeMs`, with those that they set on the way.
    void fireThrough(long timeMs) {
        while (!erasures.isEmpty() && erasures.element().timeMs() <= Math.min(timeMs, stopMs - 1)) {
            Erasure due = erasures.remove();
            fireTimers(due.timeMs() - 1);
            if (due.timeMs() >= startMs) {
                store.erase(due.keys());
                inheritance.onErased(due.keys());
            }
        }
        fireTimers(timeMs);
    }

    private void fireTimers(long timeMs) {
        while (!store.timers().isEmpty() && store.timers().first().timeMs() <= Math.min(timeMs, stopMs - 1)) {
            Timer timer = store.timers().removeFirst();
            if (versionFor(timer.key().array(), timer.timeMs()).operator(timer.node()) != null) {
                attempt(
                        timer.timeMs(),
                        Causes.ofTimer(lane.stage(), timer),
                        timer.key(),
                        null,
                        Envelope.NONE,
                        step -> step.fire(timer));
            }
        }
    }

    void apply(long timeMs, byte[] cause, byte @Nullable [] key, byte @Nullable [] value, Envelope envelope) {
        if (timeMs < startMs) {
            return;
        }
        if (key == null || key.length == 0) {
            reject(timeMs, key, value, "the key is null or empty");
        } else if (isTooLarge(key, value)
                && root(key, timeMs) instanceof Node.Source
                && rules(key, timeMs) >= Rules.FOURTH) {
            reject(timeMs, key, value, "the record has more than " + Graph.MAX_RECORD_BYTES + " bytes");
        } else if (value == null && root(key, timeMs) instanceof Node.Source source && source.tombstone() != null) {
            Function<Object, Object> tombstone = source.tombstone();
            attempt(
                    timeMs,
                    cause,
                    new Bytes(key),
                    null,
                    envelope,
                    step -> step.receive(
                            source.id(), tombstone.apply(Codecs.decode(source.keyCodec(), key)), envelope));
        } else if (value == null) {
            reject(timeMs, key, null, "the value is null");
        } else {
            Node root = root(key, timeMs);
            Codec<Object> codec =
                    root instanceof Node.Source source ? source.valueCodec() : ((Node.Exchange) root).valueCodec();
            attempt(
                    timeMs,
                    cause,
                    new Bytes(key),
                    value,
                    envelope,
                    step -> step.receive(root.id(), Codecs.decode(codec, value), envelope));
        }
    }

    static boolean isTooLarge(byte[] key, byte @Nullable [] value) {
        return (long) key.length + (value == null ? 0 : value.length) > Graph.MAX_RECORD_BYTES;
    }

    /// Runs inputs to no effect, until they find all that they read of the earlier state.
    void rehearse(List<Input> inputs) {
        isRehearsing = true;
        try {
            for (List<Input> left = inputs; !left.isEmpty(); ) {
                left = left.stream().filter(this::isStopped).toList();
                inheritance.fetchInto(store.cells());
            }
        } finally {
            isRehearsing = false;
        }
    }

    private boolean isStopped(Input input) {
        apply(input.timestampMs(), Causes.ofEvent(lane, input.offset()), input.key(), input.value(), input.envelope());
        return inheritance.takeStop();
    }

    private void attempt(
            long timeMs, byte[] cause, Bytes key, byte @Nullable [] value, Envelope envelope, Consumer<Step> work) {
        if (timeMs >= stopMs) {
            return;
        }
        Node root = root(key.array(), timeMs);
        Codec<Object> codec =
                root instanceof Node.Source source ? source.keyCodec() : ((Node.Exchange) root).keyCodec();
        Topology version = versionFor(key.array(), timeMs);
        Guard guard = Guard.ofThisThread();
        TableVersion shared = tables.apply(timeMs);
        Function<Consumer<Step>, Step> call = task -> {
            Step tried = new Step(
                    version,
                    store,
                    inheritance,
                    cold,
                    sharedParts.beginCall(),
                    shared,
                    guard,
                    lane,
                    timeMs,
                    cause,
                    key,
                    Codecs.decode(codec, key.array()));
            task.accept(tried);
            return tried;
        };
        Step[] step = new Step[1];
        Supplier<Step> settled = () -> settle(() -> call.apply(work));
        Runnable whole = () -> inheritance.call(
                () -> step[0] = JobEnvironment.callWith(version.graph().loader(), () -> cold.untilWarm(settled)));
        String rejection = decisions.attempt(lane.stage(), timeMs, cause, whole);
        if (isRehearsing) {
            return;
        }
        while (inheritance.takeStop()) {
            inheritance.fetchInto(store.cells());
            rejection = decisions.attempt(lane.stage(), timeMs, cause, whole);
        }
        if (rejection == null) {
            step[0].commit(onOutput, onExchange);
            return;
        }
        reject(timeMs, key.array(), value, rejection);
        if (RejectedChange.isSentBy(version.graph(), root)) {
            Supplier<Step> marked =
                    () -> settle(() -> call.apply(each -> each.receive(root.id(), RejectedChange.MARK, envelope)));
            if (decisions.runWithSchemas(
                            timeMs,
                            () -> step[0] =
                                    JobEnvironment.callWith(version.graph().loader(), marked))
                    == null) {
                step[0].commit(onOutput, onExchange);
            }
        }
    }

    private static Step settle(Supplier<Step> call) {
        Step[] last = new Step[1];
        Trials.run(() -> last[0] = call.get(), () -> true);
        return last[0];
    }

    void reject(long timeMs, byte @Nullable [] key, byte @Nullable [] value, String reason) {
        if (!isRehearsing) {
            onOutput.accept(new Output(
                    topology.graph().rejectsTopic(),
                    lane,
                    timeMs,
                    Output.cut(key, null),
                    Output.cut(value, key),
                    reason));
        }
    }
}
