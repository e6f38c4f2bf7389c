package dev.tidewater.testkit;

import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.table.TableVersion;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/// The run of a job on one machine, which defines what a cluster must output.
///
/// It keeps the job's state, and the exchange records that wait for the slowest lane, but no input or output. To
/// spread the run over threads or machines, use its two halves, [SourceLane] and [LaterStages].
public final class Reference {
    private final Map<Lane, SourceLane> sources = new LinkedHashMap<>();
    private final LaterStages laterStages;
    private final int lanes;
    private final Partitioner partitioner;
    private final Consumer<Output> onOutput;
    private LaneTimes times;

    /// Starts with no state and no time.
    ///
    /// @param lanes how many lanes each source has
    /// @param onOutput takes the records of every sink and the rejects, each key's in order
    public Reference(Graph graph, int lanes, Partitioner partitioner, Consumer<Output> onOutput) {
        this.lanes = lanes;
        this.partitioner = partitioner;
        this.onOutput = onOutput;
        laterStages = new LaterStages(graph, onOutput);
        addSources(graph);
    }

    private void addSources(Graph graph) {
        times = new LaneTimes(graph, lanes);
        for (Lane lane : times.sourceLanes()) {
            SourceLane source = sources.computeIfAbsent(
                    lane, _ -> new SourceLane(graph, lane, lanes, partitioner, onOutput, laterStages::accept));
            times.advance(lane, source.timeMs());
        }
    }

    /// Has a later version, which may bring stages of its own, take over in all lanes at one time.
    void upgrade(Graph graph, long fromMs) {
        laterStages.extend(graph);
        addSources(graph);
        runs().forEach(run -> run.upgrade(_ -> true, fromMs, graph));
    }

    /// Has a key lose its state at a time, in the stages with some numbers.
    void erase(byte[] key, IntPredicate stages, long timeMs) {
        runs().stream()
                .filter(run -> stages.test(run.stage()))
                .forEach(run -> run.erase(other -> Arrays.equals(other, key), timeMs));
    }

    /// Applies a lane's next record. How lanes are interleaved changes only how much waits in memory.
    public void accept(Lane lane, Input input) {
        accept(lane, input, Signal.NONE);
    }

    /// See [SourceLane#accept(Input, Signal)].
    public void accept(Lane lane, Input input, Signal signal) {
        SourceLane source = source(lane);
        source.accept(input, signal);
        if (times.advance(lane, source.timeMs())) {
            laterStages.advance(times);
        }
    }

    /// Reads every lane to its end, always from the one whose time is least.
    public void run(Map<Lane, ? extends Iterator<Input>> inputs) {
        Queue<Map.Entry<Lane, ? extends Iterator<Input>>> unfinished =
                new PriorityQueue<>(Comparator.comparingLong(entry -> times.timeMs(entry.getKey())));
        unfinished.addAll(inputs.entrySet());
        while (!unfinished.isEmpty()) {
            var next = unfinished.remove();
            if (next.getValue().hasNext()) {
                accept(next.getKey(), next.getValue().next());
                unfinished.add(next);
            }
        }
    }

    /// Gives it the shared tables of each logical time. Without that they are empty.
    public void readTables(LongFunction<TableVersion> byTime) {
        runs().forEach(run -> run.readTables(byTime));
    }

    /// Has it reject the inputs that a cluster has decided to reject.
    public void follow(Decisions decisions) {
        runs().forEach(run -> run.follow(decisions));
    }

    /// Has it run only the inputs and timers before a logical time, so that its state becomes a savepoint's.
    public void stopAt(long timeMs) {
        runs().forEach(run -> run.stopAt(timeMs));
    }

    public void showState(StateVisitor visitor) {
        runs().forEach(run -> run.show(visitor));
    }

    /// The part that runs a source lane, to be told of upgrades.
    public SourceLane source(Lane lane) {
        SourceLane source = sources.get(lane);
        if (source == null) {
            throw new IllegalArgumentException(lane + " is not a source lane");
        }
        return source;
    }

    /// The part that runs the other stages, likewise.
    public LaterStages laterStages() {
        return laterStages;
    }

    /// Each lane's time so far.
    public LaneTimes times() {
        return times;
    }

    List<StageRun> runs() {
        return Stream.concat(sources.values().stream().map(SourceLane::run), laterStages.runs().stream())
                .toList();
    }
}
