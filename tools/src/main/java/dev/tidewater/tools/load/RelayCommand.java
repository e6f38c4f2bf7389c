package dev.tidewater.tools.load;

import dev.tidewater.node.Cluster;
import dev.tidewater.node.ClusterOptions;
import dev.tidewater.tools.Converters;
import dev.tidewater.tools.Shard;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// `tidewater load relay`.
@Command(name = "relay", description = "Stands in for one worker under `load --floor --no-relay`, on one thread.")
public final class RelayCommand implements Callable<Integer> {
    @Mixin
    private ClusterOptions where = new ClusterOptions();

    @Option(
            names = "--shard",
            paramLabel = "I/N",
            converter = Converters.ToShard.class,
            description = "Copies as much, of the same lanes, as worker I of N owns at first. Default: 0/1.")
    private Shard shard = Shard.ALL;

    @Option(
            names = "--duration",
            paramLabel = "TIME",
            converter = Converters.ToDuration.class,
            description = "Default: 60s.")
    private Duration duration = Duration.ofMinutes(1);

    static String floorName(Cluster cluster) {
        return cluster.job().name() + ".floor";
    }

    @Override
    public Integer call() throws InterruptedException {
        Cluster cluster = where.open();
        int lanes = cluster.layout().stage(0).lanes();
        try (Relay relay = Relay.ofWriter(cluster.kafka(), Relay.route(floorName(cluster)), shard, lanes, () -> {})) {
            Thread.sleep(duration);
            relay.finish();
        }
        return 0;
    }
}
