package dev.tidewater.node.worker;

import dev.tidewater.api.guard.JobProcess;
import dev.tidewater.api.guard.Limits;
import dev.tidewater.core.model.Site;
import dev.tidewater.core.worker.context.WorkerSettings;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.Restart;
import dev.tidewater.node.Retries;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.PlainTraffic;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.Tls;
import dev.tidewater.node.config.Token;
import dev.tidewater.node.link.LinkClient;
import dev.tidewater.state.StateHost;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/// A running worker. Its threads last as long as the process.
public final class WorkerNode {
    private final String name;
    private final Cluster cluster;
    private final List<EventLoop> loops;

    /// @param data holds its cache
    public WorkerNode(String name, Cluster cluster, Path data, Restart restart) throws IOException {
        this.name = name;
        this.cluster = cluster;
        Config config = cluster.config();
        MemoryPlan memory = MemoryPlan.of(config);
        var _ = cluster.operator();
        if (!Tls.isOn(config)) {
            config.get(Setting.COORDINATORS)
                    .forEach(address -> PlainTraffic.check(config, address.getHostString(), Setting.COORDINATORS));
        }
        EventLoop.Shared shared = new EventLoop.Shared(
                name,
                site(config),
                () -> new EventLoop.Wired(cluster.layout(), kafka(cluster.kafka(), memory)),
                () -> Retries.untilKafkaAnswers(cluster.kafka(), _ -> cluster.rewire()),
                new BackgroundVersions(cluster.versions().guarded()),
                BackgroundSizeLimit.of(cluster),
                settings(config, memory),
                StateHost.open(
                        cluster.job().id(),
                        data.resolve("cache"),
                        cluster.openStore(),
                        memory.cacheBytes(),
                        memory.pageCacheBytes()),
                new BackgroundExporter(cluster.openStore()),
                new LinkClient(
                        config.get(Setting.COORDINATORS),
                        Tls.client(config),
                        Token.of(config),
                        cluster.job().id()),
                new JobProcess(),
                new HangReport(cluster.kafka(), restart),
                CpuWatch.start(memory.threads()));
        MemoryWatch.start(memory, shared.state());
        loops = IntStream.range(0, memory.threads())
                .mapToObj(thread -> new EventLoop(shared, thread))
                .toList();
        config.find(Setting.HEALTH_PORT)
                .ifPresent(port ->
                        HealthServer.start(new InetSocketAddress(config.get(Setting.LISTEN), port), this::isReady));
        for (int thread = 0; thread < loops.size(); thread++) {
            Thread.ofPlatform()
                    .name("writer-" + thread)
                    .stackSize(Limits.USUAL.stackBytes())
                    .start(loops.get(thread));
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
                usual.sliceItems());
    }

    /// Whether the leader knows all of its writers.
    public boolean isReady() {
        return loops.stream().allMatch(EventLoop::hearsLeader);
    }

    /// Hands its bins over if it can, and returns when the process may end.
    public void leave() {
        new Departure(name, loops, cluster).run(cluster.config().get(Setting.LEAVE_TIMEOUT));
    }
}
