package dev.tidewater.testkit;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.graph.Graph;
import dev.tidewater.api.graph.Node;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;

/// The reference run of every stage that starts at an exchange. It holds records until their time is complete.
public final class LaterStages {
    private final Map<Integer, Stage> stages = new TreeMap<>();

    private final Map<Lane, Integer> versions = new HashMap<>();

    private static final class Stage {
        final StageRun run;
        final Queue<ExchangeRecord> waiting = new PriorityQueue<>(ExchangeRecord.ORDER);
        long frontierMs = Long.MIN_VALUE;

        Stage(StageRun run) {
            this.run = run;
        }
    }

    public LaterStages(Graph graph, Consumer<Output> onOutput) {
        Topology topology = new Topology(graph);
        for (int index = 0; index < topology.roots().size(); index++) {
            if (topology.roots().get(index) instanceof Node.Exchange) {
                stages.put(index, new Stage(new StageRun(topology, new Lane(index, 0), onOutput, this::accept)));
            }
        }
    }

    /// Has a later version handle the keys of one of an exchange's `lanes` lanes from `fromMs` on, a time that has not
    /// been applied yet. One that is not newer than all before it in that lane has no effect.
    public void upgrade(Lane lane, int lanes, Partitioner partitioner, int number, long fromMs, Graph graph) {
        if (number > versions.getOrDefault(lane, 0)) {
            versions.put(lane, number);
            requireNonNull(stages.get(lane.stage()))
                    .run
                    .upgrade(key -> partitioner.laneOf(key, lanes) == lane.index(), fromMs, graph);
        }
    }

    /// Has it reject the inputs that a cluster has decided to reject.
    public void follow(Decisions decisions) {
        runs().forEach(run -> run.follow(decisions));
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
                ExchangeRecord record = stage.waiting.remove();
                stage.run.fireThrough(record.timeMs());
                stage.run.apply(record.timeMs(), record.cause(), record.key(), record.value());
            }
            stage.run.fireThrough(stage.frontierMs);
        });
    }

    List<StageRun> runs() {
        return stages.values().stream().map(stage -> stage.run).toList();
    }
}
