package dev.tidewater.testkit;

import static java.util.Objects.requireNonNull;

import dev.tidewater.internal.graph.Envelope;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.internal.table.TableVersion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// The reference run of every stage that starts at an exchange. It holds records until their time is complete.
public final class LaterStages {
    private final Map<Integer, Stage> stages = new TreeMap<>();

    private final Map<Lane, Integer> versions = new HashMap<>();

    private final Consumer<Output> onOutput;
    private Topology topology;

    private static final class Stage {
        final StageRun run;
        final Queue<ExchangeRecord> waiting = new PriorityQueue<>(ExchangeRecord.ORDER);
        long frontierMs = Long.MIN_VALUE;

        Stage(StageRun run) {
            this.run = run;
        }
    }

    public LaterStages(Graph graph, Consumer<Output> onOutput) {
        this.onOutput = onOutput;
        extend(graph);
    }

    /// Adds the stages that a graph has and it lacks.
    void extend(Graph graph) {
        topology = new Topology(graph);
        topology.roots().forEach((index, root) -> {
            if (root instanceof Node.Exchange && !stages.containsKey(index)) {
                stages.put(index, new Stage(new StageRun(topology, new Lane(index, 0), onOutput, this::accept)));
            }
        });
    }

    /// Has a later version handle the keys of one of an exchange's `lanes` lanes from `fromMs` on, a time that has not
    /// been applied yet. One that is not newer than all before it in that lane has no effect.
    public void upgrade(Lane lane, int lanes, Partitioner partitioner, int number, long fromMs, Graph graph) {
        upgrade(lane, lanes, partitioner, number, fromMs, graph, null);
    }

    /// The same for one that erases some keys when it begins, unless those are null.
    public void upgrade(
            Lane lane,
            int lanes,
            Partitioner partitioner,
            int number,
            long fromMs,
            Graph graph,
            @Nullable Predicate<byte[]> erased) {
        if (number > versions.getOrDefault(lane, 0)) {
            versions.put(lane, number);
            StageRun run = requireNonNull(stages.get(lane.stage())).run;
            Predicate<byte[]> isInLane = key -> partitioner.laneOf(key, lanes) == lane.index();
            run.upgrade(isInLane, fromMs, graph);
            if (erased != null) {
                run.erase(isInLane.and(erased), fromMs);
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

    /// See [SourceLane#startAt].
    public StateVisitor startAt(int stage, long timeMs) {
        return requireNonNull(stages.get(stage)).run.startAt(timeMs);
    }

    /// Takes a record that waits in a savepoint. Its lane and offset give it its place within its time.
    public void keep(Lane place, Input record) {
        accept(new ExchangeRecord(
                place.stage(),
                record.timestampMs(),
                Causes.ofEvent(place, record.offset()),
                requireNonNull(record.key()),
                requireNonNull(record.value())));
    }

    /// Takes a record from a [SourceLane], once, in any order.
    public void accept(ExchangeRecord record) {
        Stage stage = stages.get(record.stage());
        if (stage == null || record.timeMs() < stage.frontierMs) {
            throw new IllegalArgumentException("stage " + record.stage() + " takes no record for " + record.timeMs());
        }
        stage.waiting.add(record);
    }

    /// Applies the records before each stage's frontier, and the timers up to and including it. Every record that a
    /// lane made before its time in `times` must have been accepted.
    public void advance(LaneTimes times) {
        stages.forEach((index, stage) -> {
            stage.frontierMs = times.frontierMs(index);
            while (!stage.waiting.isEmpty() && stage.waiting.element().timeMs() < stage.frontierMs) {
                applyNextTime(stage);
            }
            stage.run.fireThrough(stage.frontierMs);
        });
    }

    private void applyNextTime(Stage stage) {
        long timeMs = stage.waiting.element().timeMs();
        List<ExchangeRecord> records = new ArrayList<>();
        while (!stage.waiting.isEmpty() && stage.waiting.element().timeMs() == timeMs) {
            records.add(stage.waiting.remove());
        }
        records.sort(Comparator.comparingInt(record -> -precedence(stage, record)));
        stage.run.fireThrough(timeMs);
        records.forEach(record -> stage.run.apply(timeMs, record.cause(), record.key(), record.value(), Envelope.NONE));
    }

    /// A sender has run its own timers before the records that earlier stages' timers caused. A keyed table's changes
    /// come before them all.
    private int precedence(Stage stage, ExchangeRecord record) {
        Graph version = stage.run.graph(record.key(), record.timeMs());
        int from = Causes.stageOf(record.cause());
        if (version.rules() >= Rules.SIXTH
                && from < version.wiring().stages().size()
                && version.rootOfStage(from) instanceof Node.Source source
                && source.bridging().isTable()) {
            return Integer.MAX_VALUE;
        }
        int origin = Causes.timerStageOf(record.cause());
        boolean counts = origin >= 0 && stage.run.rules(record.key(), record.timeMs()) >= Rules.FOURTH;
        return counts ? topology.depthOf(origin) : 0;
    }

    List<StageRun> runs() {
        return stages.values().stream().map(stage -> stage.run).toList();
    }
}
