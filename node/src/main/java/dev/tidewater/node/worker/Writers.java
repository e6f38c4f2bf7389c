package dev.tidewater.node.worker;

import dev.tidewater.broker.Restart;
import dev.tidewater.core.model.Site;
import dev.tidewater.core.model.VersionLoader;
import dev.tidewater.core.worker.context.WorkerSettings;
import dev.tidewater.internal.guard.JobProcess;
import dev.tidewater.internal.guard.Limits;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.Retries;
import dev.tidewater.node.Threads;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.Tls;
import dev.tidewater.node.config.Token;
import dev.tidewater.node.link.LinkClient;
import dev.tidewater.node.local.Directory;
import dev.tidewater.state.StateHost;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/// A worker's event loops and state for one of the job's layouts. It has two during a resize.
final class Writers implements AutoCloseable {
    static final String CACHE = "cache";

    /// What all of a worker's layouts use.
    ///
    /// @param data holds their caches
    record Host(
            String name,
            Path data,
            MemoryPlan memory,
            MemoryWatch caches,
            VersionLoader versions,
            JobProcess process,
            CpuWatch cpu,
            Restart restart) {}

    final Cluster cluster;
    final List<EventLoop> loops;

    private final Threads threads = new Threads();

    Writers(Host host, Cluster cluster) throws IOException {
        this.cluster = cluster;
        Config config = cluster.config();
        MemoryPlan memory = host.memory;
        String job = cluster.job().id() + cluster.job().suffix();
        Path cache = host.data.resolve(CACHE + cluster.job().suffix());
        threads.<AutoCloseable>own(() -> Directory.delete(cache));
        StateHost state = threads.own(StateHost.open(
                job, cache, threads.own(cluster.openStore()), memory.cacheBytes(), memory.pageCacheBytes()));
        threads.own(host.caches.add(state));
        EventLoop.Shared shared = new EventLoop.Shared(
                host.name,
                site(config),
                () -> new EventLoop.Wired(cluster.layout(), kafka(cluster.kafka(), memory)),
                () -> Retries.untilKafkaAnswers(cluster.kafka(), _ -> cluster.rewire()),
                host.versions,
                BackgroundSizeLimit.of(cluster),
                settings(config, memory),
                state,
                new BackgroundExporter(threads.own(cluster.openStore()), cluster::placeOf),
                threads.own(
                        new LinkClient(config.get(Setting.COORDINATORS), Tls.client(config), Token.of(config), job)),
                host.process,
                new HangReport(cluster.kafka(), host.restart),
                host.cpu,
                host.caches);
        loops = IntStream.range(0, memory.threads())
                .mapToObj(thread -> new EventLoop(shared, thread))
                .toList();
        for (int thread = 0; thread < loops.size(); thread++) {
            threads.start(
                    Thread.ofPlatform().name("writer-" + thread).stackSize(Limits.USUAL.stackBytes()),
                    loops.get(thread));
        }
    }

    /// The JVM's name is its process id and its host's name, and unlike a look-up of that it cannot fail.
    private static Site site(Config config) {
        return new Site(
                config.find(Setting.RACK).orElse(""),
                config.find(Setting.MACHINE)
                        .orElseGet(() ->
                                ManagementFactory.getRuntimeMXBean().getName().replaceFirst(".*@", "")));
    }

    private static KafkaConfig kafka(KafkaConfig given, MemoryPlan memory) {
        return given.properties().containsKey(KafkaConfig.FETCH_BUFFER_BYTES)
                ? given
                : given.withProperty(KafkaConfig.FETCH_BUFFER_BYTES, Long.toString(memory.fetchBytes()));
    }

    private static WorkerSettings settings(Config config, MemoryPlan memory) {
        WorkerSettings usual = WorkerSettings.DEFAULT;
        return new WorkerSettings(
                usual.heartbeatMs(),
                config.get(Setting.CHECKPOINT_INTERVAL).toMillis(),
                memory.heldBytes(),
                memory.backlogBytes(),
                memory.agendaBytes(),
                usual.handoffBoundMs(),
                usual.sliceItems(),
                usual.pinCheckpoints());
    }

    /// Job code never meets an interrupt, which it could take for a failure of its input.
    @Override
    public void close() {
        loops.forEach(EventLoop::stop);
        threads.release();
    }
}
