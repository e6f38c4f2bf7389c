package dev.tidewater.tools.load;

import dev.tidewater.node.Cluster;
import dev.tidewater.node.ClusterOptions;
import dev.tidewater.tools.Converters;
import dev.tidewater.tools.Shard;
import dev.tidewater.tools.StockKafka;
import dev.tidewater.tools.verify.KafkaLogs;
import dev.tidewater.tools.verify.Ledgers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// `tidewater load`.
@Command(
        name = "load",
        subcommands = {ReportCommand.class, RelayCommand.class},
        description = "Sends open-loop traffic to the fleet job, and prints the latency of its outputs.")
public final class LoadCommand implements Callable<Integer> {
    private static final Duration PROGRESS = Duration.ofSeconds(5);

    @Mixin
    private ClusterOptions where = new ClusterOptions();

    @Mixin
    private TrafficOptions options = new TrafficOptions();

    @Option(
            names = "--rate",
            paramLabel = "N",
            converter = Converters.ToCount.class,
            description = "Events a second, over all shards. Default: 10000.")
    private int rate = 10_000;

    @Option(
            names = "--duration",
            paramLabel = "TIME",
            converter = Converters.ToDuration.class,
            description = "Default: 60s. With 0s, it only prefills, or makes the floor's topics.")
    private Duration duration = Duration.ofMinutes(1);

    @Option(
            names = "--vehicles",
            paramLabel = "N",
            converter = Converters.ToCount.class,
            description = "Over all shards. Default: 100000.")
    private int vehicles = 100_000;

    @Option(
            names = "--state",
            paramLabel = "SIZE",
            converter = Converters.ToSize.class,
            description = "The job's state once each vehicle has visited its map cells, of 1 KiB each. Default: 1g.")
    private long stateBytes = 1L << 30;

    @Option(names = "--prefill", description = "First builds all that state, as fast as the job takes it.")
    private boolean prefill;

    @Option(
            names = "--shard",
            paramLabel = "I/N",
            converter = Converters.ToShard.class,
            description = "Feeds and times every Nth lane, from lane I. Default: 0/1.")
    private Shard shard = Shard.ALL;

    @Option(
            names = "--watch",
            paramLabel = "WORKER",
            split = ",",
            description = "Times the keys that these workers own at the start apart.")
    private List<String> watched = new ArrayList<>();

    @Option(
            names = "--floor",
            description = "Times a bare relay instead of the job, through the topics JOB.floor.in and JOB.floor.out.")
    private boolean floor;

    @Option(names = "--no-relay", description = "With --floor, leaves the copying to `load relay` on other machines.")
    private boolean noRelay;

    @Option(names = "--log", paramLabel = "FILE", description = "Keeps each second's histograms, for `load report`.")
    private @Nullable Path log;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (noRelay && !floor) {
            throw new IllegalArgumentException("--no-relay goes with --floor.");
        }
        Cluster cluster = where.open();
        String input = cluster.layout().stage(0).topic();
        if (!input.equals(Output.Route.FLEET.input())) {
            throw new IllegalArgumentException(
                    "This cluster's job reads " + input + ". `load` feeds only the fleet job.");
        }
        if (shard.index() >= cluster.layout().stage(0).partitions()) {
            throw new IllegalArgumentException(
                    "Shard " + shard.index() + " has no lane. Use no more shards than lanes.");
        }
        try (StockKafka kafka = new StockKafka(cluster.kafka().clientProperties())) {
            return floor ? loadRelay(cluster, kafka) : loadJob(cluster, kafka);
        }
    }

    private int loadJob(Cluster cluster, StockKafka kafka) throws IOException, InterruptedException {
        Load load = load(cluster, kafka, Output.Route.FLEET);
        if (prefill) {
            System.err.printf("Prefilled %,d cells.%n", load.prefillAndWait());
        }
        return duration.isZero()
                ? 0
                : measure(load, Cohorts.read(new Ledgers(cluster.layout(), new KafkaLogs(kafka)), shard, watched));
    }

    private int loadRelay(Cluster cluster, StockKafka kafka) throws IOException, InterruptedException {
        int lanes = cluster.layout().stage(0).lanes();
        Output.Route route = Relay.route(
                cluster.kafka(),
                RelayCommand.floorName(cluster),
                lanes,
                cluster.job().durability());
        if (duration.isZero()) {
            return 0;
        }
        if (noRelay) {
            return measure(load(cluster, kafka, route), Cohorts.NONE);
        }
        List<Integer> own = shard.lanes(lanes);
        try (Relay relay = new Relay(cluster.kafka(), route, own, own.size())) {
            int exitCode = measure(load(cluster, kafka, route), Cohorts.NONE);
            relay.finish();
            return exitCode;
        }
    }

    private Load load(Cluster cluster, StockKafka kafka, Output.Route route) {
        return new Load(
                kafka,
                route,
                options.traffic(vehicles, stateBytes),
                options.settings(cluster.kafka().withGrowing(Set.of(route.input())), kafka, shard, rate, false));
    }

    private int measure(Load load, Cohorts cohorts) throws IOException, InterruptedException {
        Path file = log == null ? Files.createTempFile("tidewater-load-", ".hlog") : log;
        try {
            return report(run(load, cohorts, file), file);
        } finally {
            if (log == null) {
                Files.delete(file);
            }
        }
    }

    private Load.Totals run(Load load, Cohorts cohorts, Path file) throws IOException, InterruptedException {
        try (Load.Run run = load.start(rate, cohorts, file)) {
            long startNs = System.nanoTime();
            for (Duration left = duration; left.isPositive(); left = duration.minusNanos(System.nanoTime() - startNs)) {
                System.err.printf(
                        "%4d s left, %,d scores received%n",
                        left.plusMillis(500).toSeconds(), run.scoresReceived());
                run.continueFor(left.compareTo(PROGRESS) < 0 ? left : PROGRESS);
            }
            return run.finish();
        }
    }

    private static int report(Load.Totals totals, Path file) throws IOException {
        if (totals.scoresReceived() > 0) {
            Latencies latencies = Latencies.read(List.of(file));
            System.out.print(latencies.table(List.of(latencies.whole())));
        }
        System.out.printf(
                "Sent %,d events, and received %,d of %,d scores.%n",
                totals.sent(), totals.scoresReceived(), totals.scoresDue());
        if (!totals.allAnswered()) {
            System.err.println("Scores are missing, so the latencies are too low. See `tidewater status`.");
        }
        return totals.allAnswered() ? 0 : 1;
    }
}
