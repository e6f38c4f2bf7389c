package dev.tidewater.sim.cluster;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;

import dev.tidewater.core.model.Erasure;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.VersionLoader;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.sim.workload.Editions;
import dev.tidewater.sim.workload.SimErasures;
import dev.tidewater.sim.world.Dice;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// Gives one writer each version of the job a while after it first asks, often too late for that version's time.
final class SlowVersions implements VersionLoader {
    private final World world;
    private final Dice dice;
    private final Map<String, Long> readyNs = new HashMap<>();
    private final Map<JobVersion, Graph> loaded = new HashMap<>();

    SlowVersions(World world, long writer) {
        this.world = world;
        this.dice = new Dice(writer);
    }

    @Override
    public @Nullable Graph find(JobVersion version) {
        long nowNs = world.scheduler().nowNs();
        return readyNs.computeIfAbsent(version.id(), _ -> nowNs + dice.scale(MS, 2 * SECOND)) <= nowNs
                ? loaded.computeIfAbsent(version, _ -> Editions.of(world.layout(), version))
                : null;
    }

    @Override
    public @Nullable Erasure erasure(Erasure.Ref ref) {
        long nowNs = world.scheduler().nowNs();
        return readyNs.computeIfAbsent(ref.id(), _ -> nowNs + dice.scale(MS, 2 * SECOND)) <= nowNs
                ? SimErasures.of(ref)
                : null;
    }

    /// Lets go of all versions, and returns the numbers of those that the writer still keeps on the heap.
    List<Integer> releaseAll() {
        Map<Integer, WeakReference<Graph>> given = new TreeMap<>();
        loaded.forEach((version, graph) -> given.put(version.number(), new WeakReference<>(graph)));
        loaded.clear();
        System.gc();
        given.values().removeIf(graph -> graph.get() == null);
        return List.copyOf(given.keySet());
    }
}
