package dev.tidewater.tools.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Flow;
import dev.tidewater.core.bin.CellNames;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.fleet.FleetJob;
import dev.tidewater.fleet.LearnedState;
import dev.tidewater.fleet.proto.Score;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.job.JobCreation;
import dev.tidewater.node.job.SeedCheck;
import dev.tidewater.node.local.Blueprint;
import dev.tidewater.node.local.LocalCluster;
import dev.tidewater.node.local.Ports;
import dev.tidewater.state.format.StoreFile;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.testkit.EarlierState;
import dev.tidewater.testkit.Input;
import dev.tidewater.testkit.Lane;
import dev.tidewater.testkit.SourceLane;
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
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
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
                // After each lane's tick, and the first lane's record.
                for (int step = 0; step < 3; step++) {
                    assertThatThrownBy(() -> seeder.seed(new Shard(0, 2), PATIENCE, () -> {
                                throw new IllegalStateException("interrupted");
                            }))
                            .hasMessage("interrupted");
                }
                assertThatThrownBy(() -> SeedCheck.demandWholeOrNone(new Cluster(config)))
                        .hasMessageContaining("has not finished");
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

    /// A check cannot tell: a cell under a wrong name is absent for the workers and the reference alike.
    @Test
    void theSeededCellsAreThoseThatAPrefillWouldUse() {
        Traffic traffic = new Traffic(1, 3, 1, 1_100, Set.of());
        SeededVehicles vehicles = new SeededVehicles(new int[] {0, 1, 2}, traffic.cells());
        Set<ByteBuffer> seeded = new HashSet<>();
        for (int cell = 0; cell < vehicles.count(); cell++) {
            ByteWriter name = new ByteWriter();
            vehicles.writeName(cell, name);
            seeded.add(ByteBuffer.wrap(name.toArray()));
        }

        Graph graph = Flow.graphOf(new FleetJob(), Map.of());
        Set<ByteBuffer> used = new HashSet<>();
        SourceLane reference = new SourceLane(graph, new Lane(0, 0), 1, (_, _) -> 0, _ -> {}, _ -> {});
        reference.startFrom(cells -> {
            for (EarlierState.Name cell : cells) {
                if (((Node.Keyed) graph.nodes().get(cell.node())).name().equals(LearnedState.NODE)) {
                    ByteWriter name = new ByteWriter();
                    CellNames.write(
                            name, CellNames.stateNumber(LearnedState.NODE, cell.state()), Slice.of(cell.keyBytes()));
                    name.putBytes(cell.entryBytes());
                    used.add(ByteBuffer.wrap(name.toArray()));
                }
            }
            return Collections.nCopies(cells.size(), Optional.empty());
        });
        LaneTraffic lane = LaneTraffic.of(traffic, 1, List.of(0)).getFirst();
        LongStream.range(0, lane.prefillEvents())
                .forEach(index -> lane.sendPrefill(
                        index,
                        1_000_000,
                        (_, key, value) ->
                                reference.accept(Input.event(index, 1_000, key.toArray(), value.toArray()))));

        assertThat(used).hasSize(vehicles.count()).isEqualTo(seeded);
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
