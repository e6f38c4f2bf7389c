package dev.tidewater.tools.chaos;

import dev.tidewater.node.Cluster;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.local.Blueprint;
import dev.tidewater.node.local.LocalCluster;
import dev.tidewater.tools.FaultAgents;
import dev.tidewater.tools.StockKafka;
import dev.tidewater.tools.Unchecked;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/// The cluster under test, with the means to harm it. Its processes end with this one.
record Rig(
        Subject subject,
        LocalCluster local,
        Cluster cluster,
        Nodes nodes,
        Wiring wiring,
        Disks disks,
        FaultAgents agents,
        StockKafka kafka)
        implements AutoCloseable {
    /// Where the proxies' ports start, within the cluster's hundred.
    private static final int FIRST_PROXY = 40;

    static Rig start(Chaos.Settings settings, Consumer<String> progress) {
        Nodes nodes = Nodes.withWorkers(settings.workers());
        LocalCluster local = LocalCluster.attached(settings.dir(), _ -> {});
        Disks disks = new Disks(local.dir());
        Runtime.getRuntime().addShutdownHook(new Thread(disks::close));
        try {
            progress.accept("Starting a cluster in " + local.dir());
            FaultAgents agents = Unchecked.get(() -> new FaultAgents(local.dir()));
            Cluster cluster = local.up(blueprint(settings), settings.subject()::createTopics);
            nodes.engine().forEach(local::kill);
            Wiring wiring = new Wiring(local, nodes, settings.ports().base() + FIRST_PROXY);
            if (settings.kinds().contains(Fault.FULL_DISK)) {
                nodes.workers().forEach(disks::mount);
            }
            local.up(Blueprint.DEFAULT);
            return new Rig(
                    settings.subject(),
                    local,
                    cluster,
                    nodes,
                    wiring,
                    disks,
                    agents,
                    new StockKafka(cluster.kafka().clientProperties()));
        } catch (RuntimeException e) {
            local.destroy();
            disks.close();
            throw e;
        }
    }

    /// Checkpoints, their collection and windows all come round every few seconds, so that faults meet them.
    private static Blueprint blueprint(Chaos.Settings settings) {
        Blueprint small = settings.subject()
                .addTo(Blueprint.DEFAULT, settings.dir())
                .withWorkers(settings.workers())
                .withPorts(settings.ports())
                .with(Setting.LANES, "3")
                .with(Setting.BINS, "48")
                .with(Setting.EXCHANGE_LANES, "2")
                .with(Setting.EXCHANGE_BINS, "8")
                .with(Setting.WORKER_MEMORY, "384m")
                .with(Setting.BROKER_CORES, "2")
                .with(Setting.CHECKPOINT_INTERVAL, "2s")
                .with(Setting.CLEANUP_INTERVAL, "1s")
                .with(Setting.LEAVE_TIMEOUT, "10s");
        Map<String, String> all = new HashMap<>(small.settings());
        all.putAll(settings.overrides());
        all.merge(Setting.JAVA_OPTIONS.name(), FaultAgents.JAVA_OPTION, (given, agent) -> given + " " + agent);
        return new Blueprint(small.workers(), small.coordinators(), small.brokers(), small.basePort(), all);
    }

    @Override
    public void close() {
        kafka.close();
        local.destroy();
        wiring.close();
        disks.close();
    }
}
