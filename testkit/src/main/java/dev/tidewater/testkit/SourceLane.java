package dev.tidewater.testkit;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Partitioning;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.internal.table.TableVersion;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// The reference run of one source lane. Lanes share nothing, so each may have a thread or a machine of its own.
public final class SourceLane {
    private static final int PAGE_BITS = 14;
    private static final byte[] ANY_KEY = {};
    private static final String MISPLACED = "the record is misplaced";

    /// The most events of the trial that an older job's lane has when it gets the fourth rules.
    private static final int LATER_TRIAL_EVENTS = 100_000;

    @SuppressWarnings("ArrayRecordComponent") // Compared only by the queue.
    private record Waiting(long timeMs, byte[] cause, Input input) {}

    private final Lane lane;
    private final int lanes;
    private final Partitioner partitioner;
    private final StageRun run;

    /// One bit for each origin whose copy has been seen, in pages that are named by their first origin.
    private final Map<Input.Origin, BitSet> copied = new HashMap<>();

    /// The last offset that each bin has taken from each bridged partition, under the origin of offset 0.
    private final Map<Input.Origin, Long> bridged = new HashMap<>();

    private final LaneClock clock = new LaneClock();

    /// Events whose time has not come.
    private final Queue<Waiting> waiting = new PriorityQueue<>(
            Comparator.comparingLong(Waiting::timeMs).thenComparing(Waiting::cause, Arrays::compareUnsigned));

    /// The one whose partition has its records.
    private Lane read;

    /// The one before that, and how far the lane got in it if it waited for no other.
    private @Nullable Lane formerlyRead;

    private long unwaitedMs = Long.MIN_VALUE;

    private boolean awaitsStrays;
    private @Nullable Partitioning imposed;
    private long lateMs;
    private long lastOffset = -1;
    private int version;
    /// When the first later version with the fourth rules begins.
    private long newRulesMs = Long.MAX_VALUE;

    /// Starts before the first record of `lane`.
    ///
    /// @param lanes how many lanes the source has in all
    /// @param onExchange takes the records for [LaterStages], in order of time
    public SourceLane(
            Graph graph,
            Lane lane,
            int lanes,
            Partitioner partitioner,
            Consumer<Output> onOutput,
            Consumer<ExchangeRecord> onExchange) {
        Topology topology = new Topology(graph);
        if (!(topology.roots().get(lane.stage()) instanceof Node.Source) || lane.index() >= lanes) {
            throw new IllegalArgumentException(lane + " is not a source lane");
        }
        this.lane = lane;
        this.read = lane;
        this.lanes = lanes;
        this.partitioner = partitioner;
        this.run = new StageRun(topology, lane, onOutput, onExchange);
    }

    /// Applies the lane's next record. All the output of this stage that it causes is given before this returns.
    public void accept(Input input) {
        accept(input, Signal.NONE);
    }

    /// The same in a cluster's lane, after [#awaitStrays]. An event may then wait for a later record.
    public void accept(Input input, Signal signal) {
        if (input.offset() <= lastOffset) {
            throw new IllegalArgumentException("offset " + input.offset() + " follows " + lastOffset + " in " + lane);
        }
        lastOffset = input.offset();
        byte[] key = input.key();
        boolean isKeyed = key != null && key.length > 0;
        boolean isMisplaced = key != null && isKeyed && partitioner.laneOf(key, lanes) != lane.index();
        boolean datesStrays = awaitsStrays && hasNewRules(Math.max(clock.stampMs(), input.timestampMs()));
        if (datesStrays && !clock.waits() && !hasNewRules(clock.timeMs())) {
            clock.beginTrial(LATER_TRIAL_EVENTS, newRulesMs - 1);
        }
        clock.accept(input.timestampMs(), signal, isKeyed, isMisplaced && datesStrays);
        long timeMs = clock.timeMs();

        while (!waiting.isEmpty() && waiting.element().timeMs() <= timeMs) {
            Waiting due = waiting.remove();
            if (awaitsSource(due.timeMs())) {
                long throughMs = awaitsSource(timeMs) ? timeMs : due.timeMs();
                waiting.add(new Waiting(Graph.endOfWaitMs(throughMs + 1), due.cause(), due.input()));
                continue;
            }
            run.fireThrough(due.timeMs());
            run.apply(
                    due.timeMs(),
                    due.cause(),
                    due.input().key(),
                    due.input().value(),
                    due.input().envelope());
        }
        run.fireThrough(timeMs);
        lateMs = 0;
        if (signal instanceof Signal.ForeignCopy(int fromRules)
                && Math.max(clock.waits() ? Rules.FOURTH : 0, run.rules(ANY_KEY, timeMs)) >= fromRules) {
            run.reject(timeMs, key, input.value(), "the record is the copy of a misplaced event");
        } else if (isMisplaced && rejectsStrays()) {
            run.reject(timeMs, key, input.value(), MISPLACED);
        } else if (key != null && isMisplaced) {
            if (checksStrayKey()) {
                run.checkKey(timeMs, Causes.ofEvent(lane, input.offset()), key, input.value());
            }
        } else if (signal instanceof Signal.Bridged bridged) {
            acceptBridged(input, bridged, timeMs);
        } else if (isEvent(input)) {
            take(input, signal, isKeyed);
        }
    }

    /// Takes an event that is in its home lane.
    private void take(Input input, Signal signal, boolean isKeyed) {
        byte[] key = input.key();
        long timeMs = clock.timeMs();
        long ownMs = input.origin() == null ? clock.stampMs() : timeMs;
        if (signal instanceof Signal.Dated(long datedMs)) {
            ownMs = datedMs;
        }
        Input.Origin place = requireNonNullElse(input.origin(), new Input.Origin(read, input.offset()));
        if (key != null && isKeyed && clock.waits() && ownMs > timeMs && !StageRun.isTooLarge(key, input.value())) {
            waiting.add(new Waiting(ownMs, Causes.ofEvent(place.lane(), place.offset()), input));
        } else if (signal instanceof Signal.Dated && isUnawaited(input, ownMs)) {
            run.reject(timeMs, key, input.value(), MISPLACED);
        } else if (key != null && isKeyed && awaitsSource(timeMs) && !StageRun.isTooLarge(key, input.value())) {
            waiting.add(
                    new Waiting(Graph.endOfWaitMs(timeMs + 1), Causes.ofEvent(place.lane(), place.offset()), input));
        } else {
            lateMs = signal instanceof Signal.Dated ? Math.max(0, timeMs - ownMs) : 0;
            run.apply(timeMs, Causes.ofEvent(read, input.offset()), key, input.value(), input.envelope());
        }
    }

    private boolean isUnawaited(Input copy, long ownMs) {
        return clock.rejectsStraysAt(timeMs())
                || (ownMs <= unwaitedMs && !requireNonNull(copy.origin()).lane().equals(formerlyRead));
    }

    /// Within a millisecond, copies that have waited go by their originals' partitions and offsets, and the others
    /// follow as they came.
    private void acceptBridged(Input copy, Signal.Bridged signal, long timeMs) {
        if (!isEvent(copy)) {
            return;
        }
        Input.Origin origin = requireNonNull(copy.origin());
        boolean isKeyed = copy.key() != null && copy.key().length > 0;
        long ownMs = signal.equals(Signal.Bridged.AFTER_ARRIVAL) ? timeMs + 1 : signal.ownMs();
        if (isKeyed && ownMs > timeMs) {
            keepBridged(
                    origin.lane().index(),
                    Input.event(origin.offset(), ownMs, copy.key(), copy.value())
                            .in(copy.envelope()));
        } else if (isKeyed && signal.rejectsLate()) {
            run.reject(timeMs, copy.key(), copy.value(), "the record is late, or has no usable timestamp");
        } else {
            Lane last = new Lane(lane.stage(), Integer.MIN_VALUE + read.index());
            run.apply(timeMs, Causes.ofEvent(last, copy.offset()), copy.key(), copy.value(), copy.envelope());
        }
    }

    private boolean awaitsSource(long timeMs) {
        return run.graph(ANY_KEY, timeMs).awaits(run.root(ANY_KEY, timeMs));
    }

    /// A source's lane has one version for all keys.
    private boolean hasNewRules(long timeMs) {
        return run.rules(ANY_KEY, timeMs) >= Rules.FOURTH;
    }

    /// Has it wait for the copies of misplaced records as a cluster's lane does. It must come before the first record.
    ///
    /// @param trialEvents for a job that began under the fourth rules, after how many events it stops waiting if
    ///     there have been none, or 0 not to wait at first
    public void awaitStrays(int trialEvents) {
        awaitsStrays = true;
        declare(Long.MIN_VALUE);
        clock.start(trialEvents);
    }

    /// Tells the clock what the version that begins at a time declares.
    private void declare(long fromMs) {
        if (awaitsStrays && run.rules(ANY_KEY, fromMs) >= Rules.FIFTH) {
            clock.declare(imposed != null ? imposed : ((Node.Source) run.root(ANY_KEY, fromMs)).partitioning(), fromMs);
        }
    }

    /// See [LaneStamps].
    int rulesForStamps() {
        return run.rules(ANY_KEY, timeMs());
    }

    /// That of the version which is in force at its time.
    public Codec<Object> keyCodec() {
        return ((Node.Source) run.root(ANY_KEY, timeMs())).keyCodec();
    }

    /// Whether only frontier records move its time.
    public boolean waits() {
        return clock.waits();
    }

    /// The furthest that a worker's time can be after the last record. From the seventh rules on, it may run a waiting
    /// event before it comes to the frontier that passes that.
    public long mostTimeMs() {
        return waits() && rulesForStamps() >= Rules.SEVENTH ? Math.max(timeMs(), stampMs()) : timeMs();
    }

    /// Whether the source declares Java's partitioner at the last record's [#stampMs].
    public boolean rejectsStrays() {
        return clock.rejectsStraysAt(clock.stampMs());
    }

    /// Whether the last record, if it is misplaced and its key does not decode, is rejected here and not at its home.
    public boolean checksStrayKey() {
        return !waits() || run.rules(ANY_KEY, stampMs()) < Rules.SIXTH;
    }

    /// The own time of the last record, unless that is a copy.
    public long stampMs() {
        return clock.stampMs();
    }

    /// How long after its own time the last record counted, if it is a dated copy.
    public long lateMs() {
        return lateMs;
    }

    /// Has it begin with some state. It must come before the first record.
    public void startFrom(EarlierState state) {
        run.startFrom(state);
    }

    /// Has it run no event before a savepoint's time. Give the result the savepoint's state.
    public StateVisitor startAt(long timeMs) {
        return run.startAt(timeMs);
    }

    /// Gives it the time that a restored job's lane has before its first record. It comes after [#awaitStrays].
    ///
    /// @param stampMs the largest timestamp that it has had, if that is later
    public void setTime(long timeMs, long stampMs) {
        clock.setTo(timeMs, stampMs);
    }

    /// Has it take its further records from a partition, as a lane of a resized job does.
    ///
    /// @param partitioning holds from now on in place of what the job declares, unless it is null
    public void goOnIn(int partition, @Nullable Partitioning partitioning) {
        formerlyRead = read;
        unwaitedMs = clock.rejectsStraysAt(timeMs()) ? timeMs() : Long.MIN_VALUE;
        read = new Lane(lane.stage(), partition);
        lastOffset = -1;
        imposed = partitioning;
        if (partitioning != null && awaitsStrays) {
            clock.declare(partitioning, Long.MIN_VALUE);
        }
    }

    /// Takes a record of a bridged topic's partition, to wait for its timestamp.
    public void keepBridged(int partition, Input original) {
        keep(lanes + partition, original);
    }

    /// The same for a record of one of the source's own partitions.
    public void keep(int partition, Input original) {
        waiting.add(new Waiting(
                original.timestampMs(),
                Causes.ofEvent(new Lane(lane.stage(), partition), original.offset()),
                original));
    }

    /// After [#startFrom], asks at once for the cells that these coming records are likely to read. It changes no
    /// result.
    public void lookAhead(List<Input> inputs) {
        run.rehearse(inputs);
    }

    /// Gives it the shared tables of each logical time. Without that they are empty.
    public void readTables(LongFunction<TableVersion> byTime) {
        run.readTables(byTime);
    }

    /// Has it reject the inputs that a cluster has decided to reject.
    public void follow(Decisions decisions) {
        run.follow(decisions);
    }

    /// Takes in the announcement of a later version, which was the last record accepted. It begins at `atMs`, or just
    /// after the lane's time if that is later, which from the fifth rules on means its [#stampMs]. One that is not
    /// newer than all before it has no effect.
    public void upgrade(int number, long atMs, Graph graph) {
        upgrade(number, atMs, graph, null);
    }

    /// The same for one that erases some keys when it begins, unless those are null.
    public void upgrade(int number, long atMs, Graph graph, @Nullable Predicate<byte[]> erased) {
        if (number > version) {
            version = number;
            long earliestMs = Math.max(atMs, (graph.rules() >= Rules.FIFTH ? stampMs() : timeMs()) + 1);
            long fromMs = awaitsSource(timeMs()) ? Graph.endOfWaitMs(earliestMs) : earliestMs;
            run.upgrade(_ -> true, fromMs, graph);
            if (erased != null) {
                run.erase(erased, fromMs);
            }
            declare(fromMs);
            newRulesMs = graph.rules() >= Rules.FOURTH ? Math.min(newRulesMs, fromMs) : newRulesMs;
        }
    }

    private boolean isEvent(Input input) {
        if (input.key() == null && input.control()) {
            return false;
        }
        Input.Origin origin = input.origin();
        return origin == null || isFirstCopy(origin);
    }

    private boolean isFirstCopy(Input.Origin origin) {
        if (origin.lane().stage() != lane.stage()) {
            Input.Origin route = new Input.Origin(origin.lane(), 0, origin.bin());
            boolean isNext = origin.offset() > bridged.getOrDefault(route, -1L);
            bridged.merge(route, origin.offset(), Math::max);
            return isNext;
        }
        long pageStart = origin.offset() >> PAGE_BITS << PAGE_BITS;
        BitSet page = copied.computeIfAbsent(new Input.Origin(origin.lane(), pageStart), _ -> new BitSet());
        int bit = (int) (origin.offset() - pageStart);
        boolean first = !page.get(bit);
        page.set(bit);
        return first;
    }

    /// The largest timestamp so far unless it [#waits], or `Long.MIN_VALUE` before the first record.
    public long timeMs() {
        return clock.timeMs();
    }

    StageRun run() {
        return run;
    }
}
