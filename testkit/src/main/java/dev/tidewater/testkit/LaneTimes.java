package dev.tidewater.testkit;

import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// How far time has come in each source lane, and so which outputs are due.
public final class LaneTimes {
    private final Topology topology;
    private final long[][] timesMs;
    private final List<Lane> sourceLanes = new ArrayList<>();

    /// Starts with no time in any of each source's `lanes` lanes.
    public LaneTimes(Graph graph, int lanes) {
        topology = new Topology(graph);
        timesMs = new long[graph.wiring().stages().size()][];
        for (int stage = 0; stage < timesMs.length; stage++) {
            timesMs[stage] = new long[topology.roots().get(stage) instanceof Node.Source ? lanes : 0];
            Arrays.fill(timesMs[stage], Long.MIN_VALUE);
            for (int index = 0; index < timesMs[stage].length; index++) {
                sourceLanes.add(new Lane(stage, index));
            }
        }
    }

    /// Every lane of every source.
    public List<Lane> sourceLanes() {
        return List.copyOf(sourceLanes);
    }

    /// Raises a source lane's time, and says whether that changed it.
    public boolean advance(Lane lane, long timeMs) {
        long before = timeMs(lane);
        timesMs[lane.stage()][lane.index()] = Math.max(before, timeMs);
        return timeMs > before;
    }

    public long timeMs(Lane lane) {
        return timesMs[lane.stage()][lane.index()];
    }

    /// The least time of the source lanes that feed a stage. No record for an earlier time can still reach it.
    public long frontierMs(int stage) {
        long least = Long.MAX_VALUE;
        for (int source : topology.sourcesOf(stage)) {
            for (long timeMs : timesMs[source]) {
                least = Math.min(least, timeMs);
            }
        }
        return least;
    }

    /// Whether an engine that has read this far must give the outputs that `lane` makes at `timeMs`, with no more
    /// input: in a source stage up to the lane's own time, and in a later stage strictly before its frontier.
    public boolean isDue(Lane lane, long timeMs) {
        return timesMs[lane.stage()].length > 0 ? timeMs <= timeMs(lane) : timeMs < frontierMs(lane.stage());
    }
}
