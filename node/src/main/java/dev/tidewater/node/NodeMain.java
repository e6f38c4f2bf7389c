package dev.tidewater.node;

import dev.tidewater.broker.NativeCodecs;
import dev.tidewater.broker.Parent;
import dev.tidewater.broker.Restart;
import dev.tidewater.kafka.FenceSelfTest;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Token;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.coordinator.CoordinatorNode;
import dev.tidewater.node.job.FirstCode;
import dev.tidewater.node.job.Hosting;
import dev.tidewater.node.job.MigrationGate;
import dev.tidewater.node.job.SeedCheck;
import dev.tidewater.node.job.ZoneRulesVersion;
import dev.tidewater.node.worker.WorkerNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A worker's or a coordinator's process. [Launch] makes its command line.
public final class NodeMain {
    /// Appears in the node's directory once it has joined the cluster.
    public static final String READY_FILE = "ready";

    private static final Logger LOG = LoggerFactory.getLogger(NodeMain.class);
    private static final Duration POLL = Duration.ofMillis(20);

    private static final Duration LOCK_TIME = Duration.ofSeconds(5);

    private NodeMain() {}

    public static void main(String[] args) throws IOException, InterruptedException {
        Crash.install();
        Parent.watch();
        Hosting.USUAL.install();
        Launch launch = Launch.parse(args);
        Config config = launch.config();
        Token.of(config);
        Path data = launch.data(config);
        try (var _ = DataLock.take(data, LOCK_TIME)) {
            Files.deleteIfExists(data.resolve(READY_FILE));
            NativeCodecs.unpackUnder(data);
            NativeCodecs.load(data);
            Thread warmUp = Thread.ofPlatform().name("warm-up").start(() -> WarmUp.run(launch.role(), data));
            Cluster cluster = awaitJob(new Cluster(config, data.resolve("jar-copies")));
            warmUp.join();
            Waits.until(Waits.FOREVER, POLL, start(launch, cluster, data, new Restart()));
            Retries.onJoined();
            Files.writeString(data.resolve(READY_FILE), "");
            LOG.info("{} has joined the job {}", launch.name(), cluster.job().name());
            Thread.currentThread().join();
        }
    }

    private static BooleanSupplier start(Launch launch, Cluster cluster, Path data, Restart restart)
            throws IOException {
        if (launch.role() == Role.COORDINATOR) {
            Retries.untilKafkaAnswers(cluster.kafka(), _ -> {
                SeedCheck.demandWholeOrNone(cluster);
                return cluster;
            });
            onSignal(() -> LOG.info("Stopping"));
            return new CoordinatorNode(launch.name(), cluster, data, restart)::isReady;
        }
        checkFitness(cluster);
        WorkerNode worker = new WorkerNode(launch.name(), cluster, data, restart);
        onSignal(worker::leave);
        return worker::isReady;
    }

    /// Refuses to run a worker on brokers, or on a Java, with which its output could be wrong.
    private static void checkFitness(Cluster cluster) {
        try {
            Retries.untilKafkaAnswers(cluster.kafka(), _ -> {
                FenceSelfTest.checkMemory(cluster.kafka());
                ZoneRulesVersion.ofThisJava().admitTo(cluster.job(), cluster.kafka());
                return cluster;
            });
        } catch (InvalidConfigurationException e) {
            throw new UserError(String.valueOf(e.getMessage()), e);
        }
    }

    /// A stop that was asked for is a success, whatever the signal.
    private static void onSignal(Runnable lastWork) {
        Runtime.getRuntime().addShutdownHook(Thread.ofPlatform().name("stop").unstarted(() -> {
            lastWork.run();
            Runtime.getRuntime().halt(0);
        }));
    }

    private static Cluster awaitJob(Cluster cluster) {
        for (boolean told = false; ; told = true) {
            try {
                return Retries.untilKafkaAnswers(cluster.connection(), _ -> {
                    cluster.demandMigrated();
                    return cluster;
                });
            } catch (Cluster.NoSuchJob | MigrationGate.StoreAway | FirstCode.NotAtHand e) {
                if (!told) {
                    LOG.warn("Waiting: {}", e.getMessage());
                }
                Retries.pause();
            }
        }
    }
}
