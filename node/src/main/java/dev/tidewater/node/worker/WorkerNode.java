package dev.tidewater.node.worker;

import static java.util.Objects.requireNonNull;

import dev.tidewater.broker.Restart;
import dev.tidewater.core.log.Partition;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.guard.JobProcess;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.RecordWatch;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.PlainTraffic;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.Tls;
import dev.tidewater.node.job.JobRecord;
import dev.tidewater.node.local.Directory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/// A running worker. It has writers for each layout that the job's record names.
public final class WorkerNode {
    private final Writers.Host host;
    private final Cluster first;
    private final StagedThreads staged = new StagedThreads(() -> withOutput().cluster, this::stagedPartitions);

    /// By incarnation.
    private final ConcurrentNavigableMap<Integer, Writers> layouts = new ConcurrentSkipListMap<>();

    /// @param data holds its cache
    public WorkerNode(String name, Cluster cluster, Path data, Restart restart) throws IOException {
        this.first = cluster;
        Config config = cluster.config();
        MemoryPlan memory = MemoryPlan.of(config);
        var _ = cluster.operator();
        if (!Tls.isOn(config)) {
            config.get(Setting.COORDINATORS)
                    .forEach(address -> PlainTraffic.check(config, address.getHostString(), Setting.COORDINATORS));
        }
        host = new Writers.Host(
                name,
                data,
                memory,
                MemoryWatch.start(memory),
                new BackgroundVersions(cluster.versions().guarded(), System::nanoTime),
                JobProcess.ofThisJvm(),
                CpuWatch.start(memory.threads()),
                restart);
        dropOtherCaches(data, cluster.job());
        heed(cluster.job());
        config.find(Setting.HEALTH_PORT)
                .ifPresent(port ->
                        HealthServer.start(new InetSocketAddress(config.get(Setting.LISTEN), port), this::isReady));
        staged.start();
        new RecordWatch(cluster, this::heed, _ -> {}).start();
    }

    private static List<JobRecord> layoutsOf(JobRecord job) {
        return Stream.concat(Stream.of(job), job.ofSuccessor().stream()).toList();
    }

    /// The job may have been resized while this worker was down.
    private static void dropOtherCaches(Path data, JobRecord job) throws IOException {
        try (var caches =
                Files.newDirectoryStream(data, "{%1$s,%1$s.[0-9],%1$s.[0-9][0-9]}".formatted(Writers.CACHE))) {
            for (Path cache : caches) {
                if (layoutsOf(job).stream().noneMatch(layout -> cache.endsWith(Writers.CACHE + layout.suffix()))) {
                    Directory.delete(cache);
                }
            }
        }
    }

    private void heed(JobRecord job) {
        if (job.undone() > first.job().undone()) {
            host.restart().now();
        }
        if (job.undone() != first.job().undone()
                || (!layouts.isEmpty() && job.spec().incarnation() < layouts.firstKey())) {
            return;
        }
        Set<Integer> gone = new HashSet<>(layouts.keySet());
        for (JobRecord layout : layoutsOf(job)) {
            gone.remove(layout.spec().incarnation());
            Writers running = layouts.get(layout.spec().incarnation());
            if (running == null) {
                layouts.put(layout.spec().incarnation(), start(layout));
            } else if (layout.remakes(running.cluster.job())) {
                host.restart().now();
            } else if (!Objects.equals(
                    running.cluster.job().spec().resizing(), layout.spec().resizing())) {
                running.cluster.update(layout);
            }
        }
        gone.forEach(incarnation -> requireNonNull(layouts.remove(incarnation)).close());
    }

    private Writers start(JobRecord layout) {
        try {
            return new Writers(host, first.as(layout));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Writers withOutput() {
        return layouts.firstEntry().getValue();
    }

    private List<EventLoop> loops() {
        return withOutput().loops;
    }

    private Map<Partition, Graph> stagedPartitions() {
        Map<Partition, Graph> all = new HashMap<>();
        loops().forEach(loop -> all.putAll(loop.stagedPartitions()));
        return all;
    }

    /// Whether the leader knows all of its writers.
    public boolean isReady() {
        return loops().stream().allMatch(EventLoop::hearsLeader);
    }

    /// Hands its bins over if it can, and returns when the process may end. A successor's bins are taken over.
    public void leave() {
        new Departure(host.name(), loops(), first).run(first.config().get(Setting.LEAVE_TIMEOUT));
        staged.release();
    }
}
