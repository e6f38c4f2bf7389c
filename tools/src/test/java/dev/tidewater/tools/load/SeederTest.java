package dev.tidewater.tools.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.fleet.FleetJob;
import dev.tidewater.fleet.proto.Score;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.job.JobCreation;
import dev.tidewater.node.local.Blueprint;
import dev.tidewater.node.local.LocalCluster;
import dev.tidewater.node.local.Ports;
import dev.tidewater.state.format.StoreFile;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.tools.Shard;
import dev.tidewater.tools.StockKafka;
import dev.tidewater.tools.Unchecked;
import dev.tidewater.tools.verify.FileSpool;
import dev.tidewater.tools.verify.KafkaLogs;
import dev.tidewater.tools.verify.Logs;
import dev.tidewater.tools.verify.Spool;
import dev.tidewater.tools.verify.Verdict;
import dev.tidewater.tools.verify.Verifier;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SeederTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final Traffic TRAFFIC = new Traffic(1, 500, 5, 20, Set.of(Shape.WRONG_PARTITION, Shape.BAD_RECORDS));

    @TempDir
    Path dir;

    @Test
    void aSeededJobIsCheckedFromItsCheckpointsThroughATakeover() throws Exception {
        LocalCluster local = LocalCluster.attached(dir, _ -> {});
        try {
            Cluster cluster = local.up(blueprint(), config -> {
                JobCreation.ensure(config, _ -> {});
                Seeder seeder = new Seeder(new Cluster(config), TRAFFIC);
                assertThatThrownBy(() -> seeder.seed(new Shard(0, 2), Duration.ZERO))
                        .hasMessageContaining("Shard 1/2 has not written");
                Unchecked.run(() -> seeder.seed(new Shard(1, 2), PATIENCE));
                Unchecked.run(() -> seeder.seed(new Shard(0, 2), PATIENCE));
                assertThatThrownBy(() -> seeder.seed(Shard.ALL, PATIENCE)).hasMessageContaining("has been seeded");
            });
            try (StockKafka kafka = new StockKafka(cluster.kafka().clientProperties());
                    CheckpointStore store = cluster.openStore()) {
                Client client = new BatchClient(cluster.kafka());
                Load load = new Load(
                        kafka,
                        Output.Route.FLEET,
                        TRAFFIC,
                        new Load.Settings(client, client, Shard.ALL, 1, Duration.ofMillis(1), PATIENCE));
                load.backlog(5_000);
                assertThat(check(cluster, kafka, store).findings()).isEmpty();
                local.kill("worker-0");
                load.backlog(30_000);
                assertThat(check(cluster, kafka, store).findings()).isEmpty();
                assertThat(firstScore(kafka).getCount()).isEqualTo(TRAFFIC.cells() + 1);

                local.kill("worker-1"); // It would repair the store.
                String folder = StoreFile.folder(new LaneId(0, 0));
                store.deleteAll(
                        folder,
                        store.list(folder).stream()
                                .filter(name -> name.startsWith("w-2-") && name.endsWith(".pack"))
                                .toList());
                assertThatThrownBy(() -> check(cluster, kafka, store)).hasMessageContaining("corrupt or gone");
            }
        } finally {
            local.destroy();
        }
    }

    private static Blueprint blueprint() {
        return new Blueprint(2, 1, null, null, Map.of())
                .withPorts(Ports.free())
                .withParam("window", "500ms")
                .with(Setting.LANES, "2")
                .with(Setting.BINS, "6")
                .with(Setting.DURABILITY, "replicated")
                .with(Setting.WORKER_MEMORY, "256m")
                .with(Setting.BROKER_CORES, "2")
                .with(Setting.CHECKPOINT_INTERVAL, "200ms")
                .with(Setting.CLEANUP_INTERVAL, "200ms");
    }

    private Verdict check(Cluster cluster, StockKafka kafka, CheckpointStore store) throws InterruptedException {
        try (Spool spool = new FileSpool(dir)) {
            return new Verifier(cluster.layout(), new KafkaLogs(kafka), spool, Shard.ALL, PATIENCE)
                    .startingFrom(() -> store)
                    .check();
        }
    }

    private static Score firstScore(StockKafka kafka) throws IOException {
        try (Logs.Cursor scores = new KafkaLogs(kafka).open(new Partition(FleetJob.SCORES, 0), 0)) {
            return Score.parseFrom(scores.poll(PATIENCE).getFirst().value());
        }
    }
}
