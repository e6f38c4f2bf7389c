package dev.tidewater.tools.chaos;

import dev.tidewater.core.coordinator.view.StatusView.WorkerView;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.ClusterOptions;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.UserError;
import dev.tidewater.tools.Converters;
import dev.tidewater.tools.StockKafka;
import dev.tidewater.tools.load.Output;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.apache.kafka.common.utils.Utils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/// `tidewater chaos watch`.
@Command(
        name = "watch",
        description =
                "Loads a new fleet job and keeps its bins moving while you cause the faults, and then checks every"
                        + " promise. Run it on a machine that the faults spare.")
final class WatchCommand implements Callable<Integer> {
    private static final long NOTABLE_WAIT_MS = 1_000;

    @Mixin
    private ClusterOptions where = new ClusterOptions();

    @Option(
            names = "--duration",
            paramLabel = "TIME",
            required = true,
            converter = Converters.ToDuration.class,
            description = "By when every fault must be repaired.")
    private Duration duration = Duration.ZERO;

    @Option(
            names = "--rate",
            paramLabel = "N",
            converter = Converters.ToCount.class,
            description = "Events a second. Default: 4000.")
    private int rate = 4_000;

    @Option(names = "--seed", description = "Fixes the traffic and the moves. Default: a new one.")
    private long seed = ThreadLocalRandom.current().nextLong(1_000_000);

    @Override
    public Integer call() throws IOException, InterruptedException {
        Cluster cluster = where.open();
        Path dir = Files.createTempDirectory("tidewater-watch-");
        try (StockKafka kafka = new StockKafka(cluster.kafka().clientProperties())) {
            Report report = watch(cluster, kafka, dir);
            System.out.println(report.text());
            return report.passed() ? 0 : 1;
        } finally {
            Utils.delete(dir.toFile());
        }
    }

    private Report watch(Cluster cluster, StockKafka kafka, Path dir) throws InterruptedException {
        Output.Route fleet = Output.Route.FLEET;
        List<String> workers = cluster.operator().status().workers().stream()
                .map(WorkerView::name)
                .toList();
        if (!cluster.layout().stage(0).topic().equals(fleet.input())
                || workers.isEmpty()
                || kafka.totalEnd(kafka.partitions(fleet.answers().topic())) > 0) {
            throw new UserError("This needs a fleet job that has workers, and has had no input yet.");
        }
        long startMs = System.currentTimeMillis();
        Consumer<String> progress = System.out::println;
        try (Witness witness = new Witness(new FleetSubject(), cluster, kafka, workers, dir, seed, rate, progress)) {
            System.out.println("Seed " + seed + ". Cause the faults now.");
            Waits.sleep(duration);
            witness.awaitOutput();
            printOutages(witness, startMs);
            return witness.judge(List.of());
        }
    }

    /// A line for each run of seconds whose events waited notably.
    private void printOutages(Witness witness, long startMs) {
        long endMs = startMs + duration.toMillis();
        for (long fromMs = startMs; fromMs < endMs; fromMs += 1000) {
            long toMs = fromMs;
            while (witness.longestWaitMs(toMs, toMs + 1000) >= NOTABLE_WAIT_MS) {
                toMs += 1000;
            }
            if (toMs > fromMs) {
                System.out.printf(
                        "From %s, scores waited for up to %,d ms%n",
                        Instant.ofEpochMilli(fromMs), witness.longestWaitMs(fromMs, toMs));
                fromMs = toMs;
            }
        }
    }
}
