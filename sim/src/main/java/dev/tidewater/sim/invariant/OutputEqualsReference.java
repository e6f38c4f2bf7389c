package dev.tidewater.sim.invariant;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Rejection;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.table.TableFold;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.ExchangeTime;
import dev.tidewater.core.wire.FerryFence;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.table.Rows;
import dev.tidewater.internal.table.TableHistory;
import dev.tidewater.internal.table.TableVersion;
import dev.tidewater.sim.log.Brokers;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.log.Stored.Payload;
import dev.tidewater.sim.workload.Editions;
import dev.tidewater.sim.workload.Hangs;
import dev.tidewater.sim.workload.Poison;
import dev.tidewater.sim.workload.SimErasures;
import dev.tidewater.testkit.Decisions;
import dev.tidewater.testkit.Input;
import dev.tidewater.testkit.Lane;
import dev.tidewater.testkit.Output;
import dev.tidewater.testkit.Reference;
import dev.tidewater.testkit.Signal;
import dev.tidewater.testkit.SourceLane;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Output is a pure function of the lanes' prefixes: at every moment, each key's records in each sink are a prefix
/// of those that the single-machine reference makes of the same lanes, byte for byte and at the same times.
public final class OutputEqualsReference implements Invariant {
    /// The records whose order is promised.
    private record Stream(String topic, Lane lane, @Nullable ByteBuffer key) {}

    private static final long END_OF_TIME_MS = 1L << 50;

    /// A bridged record that is stamped further ahead has no output due yet. It may wait for an hour.
    private static final long AWAITED_MS = 5_000;

    private final Layout layout;
    private final Signer signer;
    private final Brokers brokers;
    private final List<Consumer<Reference>> inputs = new ArrayList<>();
    private final List<Consumer<Reference>> exchangeUpgrades = new ArrayList<>();
    private final Map<Stream, List<Output>> seen = new HashMap<>();
    /// Each source lane has its own, since a misplaced record and its copy have one name. Later stages share the rest.
    private final Map<Lane, Decisions> sourceDecisions = new HashMap<>();

    private final Decisions decisions = new Decisions();
    private final Map<Stream, Queue<Output>> due = new LinkedHashMap<>();

    private final Map<LaneId, ExchangeTime> exchangeTimes = new HashMap<>();
    private final List<BiConsumer<LaneId, Stored>> inputObservers = new ArrayList<>();
    private final List<DatedInput> datedInputs = new ArrayList<>();
    private final TableHistory tables = new TableHistory();
    private Reference reference;

    /// The latest time whose shared tables the reference has asked for.
    private long tablesAskedMs;

    private long matched;
    private long total = -1;
    private long latestOwnTimeMs;
    /// The earliest own time of a copy that the total leaves out.
    private long leftOutMs = Long.MAX_VALUE;
    /// While the total is being made, copies with a later own time are left out.
    private long horizonMs = Long.MAX_VALUE;

    public OutputEqualsReference(Layout layout, Brokers brokers) {
        this.layout = layout;
        this.brokers = brokers;
        this.signer = new Signer(layout.spec());
        this.reference = newReference(this::expect);
        TableFold fold = new TableFold(List.of());
        layout.tableLogs().forEach(log -> brokers.partition(log).observe(stored -> onTableRecord(fold, stored)));
        for (LaneId lane : layout.lanes()) {
            Stage stage = layout.stage(lane.stage());
            if (layout.goesByStamps(stage)) {
                DatedInput input = new DatedInput(signer, lane, () -> source(lane), stored -> onInput(lane, stored));
                brokers.partition(stage.partition(lane.index())).observe(input::add);
                datedInputs.add(input);
            } else if (stage.kind() == Stage.Kind.SOURCE) {
                FerryFence fence = new FerryFence();
                brokers.partition(stage.partition(lane.index())).observe(stored -> {
                    Payload payload = stored.payload();
                    if (fence.admits(payload.control(signer, lane), payload.origin(signer, lane))) {
                        onInput(lane, stored);
                    }
                });
            } else if (stage.kind() == Stage.Kind.EXCHANGE) {
                brokers.partition(stage.partition(lane.index())).observe(stored -> onExchanged(lane, stored));
            }
        }
    }

    /// A run over the input so far that comes before a time.
    Reference runBefore(long timeMs) {
        return newReference(_ -> {}, timeMs);
    }

    private Reference newReference(Consumer<Output> onOutput) {
        return newReference(onOutput, Long.MAX_VALUE);
    }

    private Reference newReference(Consumer<Output> onOutput, long stopMs) {
        Reference run = new Reference(layout.graph(), layout.spec().lanes(), OutputEqualsReference::home, onOutput);
        run.stopAt(stopMs);
        run.readTables(this::tablesAt);
        run.follow(decisions);
        run.times()
                .sourceLanes()
                .forEach(lane -> run.source(lane).follow(sourceDecisions.computeIfAbsent(lane, _ -> new Decisions())));
        run.times().sourceLanes().stream()
                .filter(lane -> layout.mayHaveStrays(layout.stage(lane.stage())))
                .forEach(lane -> run.source(lane).awaitStrays(layout.spec().trialEvents()));
        exchangeUpgrades.forEach(upgrade -> upgrade.accept(run));
        inputs.forEach(input -> input.accept(run));
        return run;
    }

    private TableVersion tablesAt(long timeMs) {
        tablesAskedMs = Math.max(tablesAskedMs, timeMs);
        return tables.at(timeMs);
    }

    /// The reference does not wait for the tables to be settled, so it starts again if they change in its past.
    private void onTableRecord(TableFold fold, Stored stored) {
        Map<String, Rows> before = fold.state().rows();
        if (fold.accept(stored.offset(), Slice.of(stored.payload().value()))
                && !fold.state().rows().equals(before)) {
            fold.copyTo(tables);
            if (fold.fromMs() <= tablesAskedMs) {
                restart();
            }
        }
    }

    private static int home(byte[] key, int lanes) {
        return (KeyHash.of(key, 0, key.length) & Integer.MAX_VALUE) % lanes;
    }

    private void feed(Consumer<Reference> input) {
        inputs.add(input);
        input.accept(reference);
    }

    /// The reference runs ahead of an exchange's lanes, so an upgrade there may concern what it has already done. It
    /// then starts again.
    private void onExchanged(LaneId lane, Stored stored) {
        Control control = stored.payload().control(signer, lane);
        ExchangeTime time = exchangeTimes.getOrDefault(lane, ExchangeTime.START).after(control);
        exchangeTimes.put(lane, time);
        if (control instanceof Control.Upgrade(JobVersion version)) {
            long fromMs = Math.max(version.fromMs(), time.untouchedMs());
            exchangeUpgrades.add(run -> run.laterStages()
                    .upgrade(
                            new Lane(lane.stage(), lane.index()),
                            layout.stage(lane.stage()).lanes(),
                            OutputEqualsReference::home,
                            version.number(),
                            fromMs,
                            Editions.of(layout, version),
                            SimErasures.keysOf(version, layout, lane.stage())));
            restart();
        }
    }

    /// The reference runs ahead of the workers, so it may have got through an input that they then reject.
    @Override
    public void onDecision(LaneId lane, LedgerRecord record, BinSet bins) {

        if (record instanceof LedgerRecord.Rejected(int _, Rejection rejection)) {
            if (rejection.reason().contains(Hangs.OF_MACHINE)) {
                throw broken("an input is rejected for the fault of one machine: " + rejection);
            }
            sourceDecisions
                    .getOrDefault(laneOf(lane), decisions)
                    .add(lane.stage(), rejection.input(), rejection.reason());
            if (!rejection.reason().contains(Poison.ALWAYS)) {
                restart();
            }
        }
    }

    /// Runs the reference again, which must come to all the output that has been seen.
    private void restart() {
        due.clear();
        Map<Stream, Queue<Output>> toMatch = new HashMap<>();
        seen.forEach((stream, outputs) -> toMatch.put(stream, new ArrayDeque<>(outputs)));
        reference = newReference(output -> {
            Output sent =
                    toMatch.getOrDefault(streamOf(output), new ArrayDeque<>()).poll();
            if (sent == null) {
                expect(output);
            } else if (!sent.equals(output)) {
                throw broken(sent + " was sent, but the reference now has " + output);
            }
        });
        toMatch.forEach((stream, left) -> {
            if (!left.isEmpty()) {
                throw broken(left.element() + " was sent, but the reference no longer has it");
            }
        });
        total = -1;
    }

    private void onInput(LaneId lane, Stored stored) {
        Payload payload = stored.payload();
        Origin origin = payload.origin(signer, lane);
        Input input = new Input(
                stored.offset(),
                stored.timeMs(layout, signer, lane),
                payload.key(),
                payload.value(),
                payload.headers().containsKey(Control.HEADER),
                origin == null
                        ? null
                        : new Input.Origin(laneOf(origin.lane()), origin.offset(), binOf(lane, payload.key())),
                asLogged(lane, stored).envelope(origin != null));
        if (payload.key() != null || !input.control()) {
            total = -1;
        }
        Signal signal = layout.mayHaveStrays(layout.stage(lane.stage()))
                ? signalOf(payload.control(signer, lane), origin)
                : bridgedSignalOf(origin);
        Signal foreignCopy = payload.foreignCopy(layout, signer, lane);
        feed(run -> {
            if (origin != null
                    && origin.hasOwnTime()
                    && input.key() != null
                    && input.key().length > 0
                    && origin.timeMs() > horizonMs) {
                leftOutMs = Math.min(leftOutMs, origin.timeMs());
                latestOwnTimeMs = Math.max(latestOwnTimeMs, origin.timeMs());
            } else {
                run.accept(laneOf(lane), input, foreignCopy != null ? foreignCopy : signal);
            }
        });
        if (payload.control(signer, lane) instanceof Control.Upgrade(JobVersion version)) {
            Graph graph = Editions.of(layout, version);
            feed(run -> run.source(laneOf(lane))
                    .upgrade(
                            version.number(),
                            version.fromMs(),
                            graph,
                            SimErasures.keysOf(version, layout, lane.stage())));
            total = -1;
        }
        inputObservers.forEach(observer -> observer.accept(lane, stored));
    }

    /// A source's record with the stamp that a consumer of its topic sees.
    Stored asLogged(LaneId lane, Stored dated) {
        return brokers.partition(layout.stage(lane.stage()).partition(lane.index()))
                .at(dated.offset());
    }

    /// Tells of each record of a source once the reference has taken it, with the stamp that counts.
    void observeInput(BiConsumer<LaneId, Stored> observer) {
        inputObservers.add(observer);
    }

    private static Signal bridgedSignalOf(@Nullable Origin origin) {
        if (origin != null && origin.timing() == Origin.Timing.AFTER_ARRIVAL) {
            return Signal.Bridged.AFTER_ARRIVAL;
        }
        return origin == null || origin.timing() == null
                ? Signal.NONE
                : new Signal.Bridged(origin.hasOwnTime() ? origin.timeMs() : 0, origin.isRejectedIfLate());
    }

    private static Signal signalOf(@Nullable Control control, @Nullable Origin origin) {
        return switch (control) {
            case Control.Frontier frontier -> new Signal.Frontier(frontier.timeMs());
            case Control.Await _ -> new Signal.Await();
            case Control.Proceed _ -> new Signal.Proceed();
            case null, default ->
                origin == null || origin.timeMs() == 0 ? Signal.NONE : new Signal.Dated(origin.timeMs());
        };
    }

    /// The reference run of a source's lane, which has taken all of its records.
    public SourceLane source(LaneId lane) {
        return reference.source(laneOf(lane));
    }

    private void expect(Output output) {
        due.computeIfAbsent(streamOf(output), _ -> new ArrayDeque<>()).add(output);
    }

    @Override
    public void onOutput(Sent output) {

        Payload payload = output.record().payload();
        Output actual = new Output(
                output.partition().name().topic(),
                laneOf(output.bin().lane()),
                output.position().timeMs(),
                payload.key(),
                payload.value(),
                null,
                payload.jobsHeaders());
        Queue<Output> queue = due.getOrDefault(streamOf(actual), new ArrayDeque<>());
        Output expected = queue.poll();
        if (!actual.equals(expected)) {
            throw broken(output + " is " + actual + ", but the reference has " + expected);
        }
        if (queue.isEmpty()) {
            due.remove(streamOf(actual));
        }
        seen.computeIfAbsent(streamOf(actual), _ -> new ArrayList<>()).add(actual);
        matched++;
    }

    /// The next output of each key that the input so far has made due.
    public List<Output> due() {
        return due.values().stream().map(Queue::element).toList();
    }

    /// How many outputs the input so far has yet to give, including those of timers that nothing has made due.
    /// An event that has no time yet counts as one.
    public long outstanding() {
        if (total < 0 || leftOutMs <= brokers.wallMs() + AWAITED_MS) {
            total = 0;
            leftOutMs = Long.MAX_VALUE;
            horizonMs = brokers.wallMs() + AWAITED_MS;
            Reference whole = newReference(_ -> total++);
            horizonMs = Long.MAX_VALUE;
            whole.times()
                    .sourceLanes()
                    .forEach(lane -> whole.accept(
                            lane, Input.tick(Long.MAX_VALUE, END_OF_TIME_MS), new Signal.Frontier(END_OF_TIME_MS)));
        }
        return total
                - matched
                + datedInputs.stream().mapToLong(DatedInput::undated).sum();
    }

    /// Whether the last [#outstanding] left out copies whose time has not come.
    boolean leavesOutCopies() {
        return leftOutMs != Long.MAX_VALUE;
    }

    /// The latest time of such a copy.
    long latestOwnTimeMs() {
        return latestOwnTimeMs;
    }

    public long matched() {
        return matched;
    }

    private int binOf(LaneId lane, byte @Nullable [] key) {
        return key == null || key.length == 0
                ? Stage.HOUSEKEEPING_BIN
                : layout.stage(lane.stage()).binOf(KeyHash.of(key, 0, key.length));
    }

    private Lane laneOf(LaneId lane) {
        return new Lane(lane.stage(), layout.stage(lane.stage()).kind() == Stage.Kind.EXCHANGE ? 0 : lane.index());
    }

    private static Stream streamOf(Output output) {
        byte[] key = output.key();
        return new Stream(output.topic(), output.lane(), key == null ? null : ByteBuffer.wrap(key));
    }
}
