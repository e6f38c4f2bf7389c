package dev.tidewater.tools.chaos;

import static dev.tidewater.fleet.FleetJob.ALERTS;
import static dev.tidewater.fleet.FleetJob.FLEET_WINDOWS;
import static dev.tidewater.fleet.FleetJob.SCORES;
import static dev.tidewater.fleet.FleetJob.TELEMETRY;
import static dev.tidewater.fleet.FleetJob.VEHICLE_WINDOWS;
import static dev.tidewater.tools.StockKafka.await;
import static dev.tidewater.tools.chaos.Fleet.event;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.tidewater.api.Partitioning;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.coordinator.view.PlanView;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.fleet.proto.Alert;
import dev.tidewater.fleet.proto.FleetWindow;
import dev.tidewater.fleet.proto.Score;
import dev.tidewater.fleet.proto.VehicleWindow;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.local.Blueprint;
import dev.tidewater.tools.StockKafka;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/// What goes wrong for users of stream processors. The tests share a cluster: the first finds it unused, and the
/// last few leave it stopped for good.
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("slow")
class UserFaultsTest {
    private static final List<String> WORKERS = List.of("worker-0", "worker-1");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path dir;

    private static Fleet fleet;

    @BeforeAll
    static void start() {
        fleet = new Fleet(dir, Partitioning.JAVA);
    }

    @AfterAll
    static void stop() {
        fleet.close();
    }

    @Test
    @Order(1)
    void windowsCloseAndAlertsFlowWhenOtherLanesAreEmptyAndInputStops() throws InterruptedException {
        long deviceMs = System.currentTimeMillis();
        for (int seq = 1; seq <= 40; seq++) {
            fleet.send("alone", event(seq).setFleet(7).setDeviceTimeMs(deviceMs));
        }
        fleet.send("alone", event(41).setFleet(7).clearSignals().addAllSignals(Collections.nCopies(8, 4_000)));

        assertThat(fleet.await(ALERTS, "7", 1, Alert.parser()))
                .map(Alert::getSeq)
                .containsExactly(41L);
        fleet.await(VEHICLE_WINDOWS, "alone", 1);
        fleet.await(FLEET_WINDOWS, "7", 1, FleetWindow.parser());
        fleet.verify();
    }

    @Test
    @Order(2)
    void wildDeviceTimesGetWindowsOfTheirOwnAndCloseNoOthers() throws InterruptedException {
        long farMs = Instant.parse("2099-01-01T00:00:00Z").toEpochMilli();
        fleet.send("wild", event(1).setDeviceTimeMs(0));
        fleet.send("wild", event(2).setDeviceTimeMs(farMs));
        fleet.send("tame", event(1));

        assertThat(fleet.await(VEHICLE_WINDOWS, "wild", 2, VehicleWindow.parser()))
                .map(VehicleWindow::getStartMs)
                .containsExactly(0L, farMs);
        assertThat(fleet.await(VEHICLE_WINDOWS, "tame", 1, VehicleWindow.parser()))
                .allMatch(window -> window.getTimeMs() > window.getStartMs() && window.getTimeMs() < farMs);
        fleet.verify();
    }

    @Test
    @Order(2)
    void everyCodecInOneLaneGivesTheSameResultsThroughACrash() throws InterruptedException {
        List<String> codecs = List.of("none", "gzip", "snappy", "lz4", "zstd");
        for (int round = 0; round < 2; round++) {
            for (String codec : codecs) {
                try (Producer<byte[], byte[]> producer = fleet.kafka.producer(codec)) {
                    LongStream.range(0, 2_000).forEach(seq -> {
                        var _ = producer.send(Fleet.record("packed", event(seq)));
                    });
                }
            }
            if (round == 0) {
                fleet.crashOwnerOf("packed");
            }
        }

        assertCountsTo(2 * codecs.size() * 2_000, "packed");
        fleet.verify();
    }

    @Test
    @Order(2)
    void onlyCommittedRecordsCountAndATakeoverDoesNotWaitForAnOpenTransaction() throws InterruptedException {
        Map<String, Object> settings = fleet.local.cluster().kafka().clientProperties();
        settings.putAll(Map.of("transactional.id", "user", "transaction.timeout.ms", 600_000));
        try (var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            producer.initTransactions();
            for (int seq = 1; seq <= 4; seq++) {
                producer.beginTransaction();
                Fleet.send(producer, Fleet.record("careful", event(seq)));
                if (seq == 3) {
                    fleet.crashOwnerOf("careful");
                }
                if (seq % 2 == 1) {
                    producer.commitTransaction();
                } else {
                    producer.abortTransaction();
                }
            }
        }
        fleet.crashOwnerOf("careful");
        fleet.send("careful", event(5));

        assertThat(fleet.await(SCORES, "careful", 3, Score.parser()))
                .extracting(Score::getSeq, Score::getCount)
                .containsExactly(tuple(1L, 1L), tuple(3L, 2L), tuple(5L, 3L));
        fleet.verify();
    }

    @Test
    @Order(2)
    void aBinGoesBackAndForthAHundredTimesAndTheDisksLevelOff() throws InterruptedException {
        BinSet bin = BinSet.of(fleet.binOf("shuttle"));
        int first = WORKERS.indexOf(fleet.ownerOf("shuttle")) + 1;
        long early = 0;
        for (int move = 0; move < 200; move++) {
            String to = WORKERS.get((first + move) % 2);
            fleet.send("shuttle", event(move));
            if (move % 20 == 0) {
                long later = System.currentTimeMillis() + 600_000;
                PlanView cancelled = fleet.operator.move(0, bin, to, later, Start.NOW);
                assertThat(finish(fleet.operator.cancel(cancelled.id())).stepsRolledBack())
                        .isEqualTo(1);
            }
            assertThat(finish(fleet.operator.move(0, bin, to, 0, Start.NOW)).stepsCompleted())
                    .as(() -> fleet.operator.moves().getLast() + "; " + fleet.operator.status())
                    .isEqualTo(1);
            early = move < 40 ? Math.max(early, stateFiles()) : early;
        }

        assertCountsTo(200, "shuttle");
        long bound = 2 * early;
        Waits.until(Fleet.PATIENCE, Fleet.POLL, () -> stateFiles() <= bound);
        assertThat(stateFiles()).isLessThanOrEqualTo(bound);
        fleet.verify();
    }

    private static PlanView finish(PlanView plan) {
        Waits.until(
                Fleet.PATIENCE, Fleet.POLL, () -> fleet.operator.plan(plan.id()).stepsPending() == 0);
        return fleet.operator.plan(plan.id());
    }

    private static long stateFiles() {
        return files(dir.resolve("store").toFile())
                + WORKERS.stream()
                        .mapToLong(worker -> files(dir.resolve(worker).toFile()))
                        .sum();
    }

    private static long files(File file) {
        File[] children = file.listFiles();
        return children == null
                ? 1
                : Arrays.stream(children).mapToLong(UserFaultsTest::files).sum();
    }

    @Test
    @Order(2)
    void nothingTakesAnEmptyMountPointForTheStore() throws IOException, InterruptedException {
        Path mountPoint = Files.createDirectory(dir.resolve("mount-point"));
        fleet.send("kept", event(1));
        fleet.local.kill("worker-0");
        fleet.local.configure("worker-0", Setting.STORE_ROUTE, mountPoint.toString());
        fleet.local.start("worker-0");
        fleet.operator.move(0, BinSet.of(fleet.binOf("kept")), "worker-0", 0, Start.NOW);
        fleet.awaitProblem("worker-0", mountPoint.toString());
        assertThatThrownBy(() -> fleet.local.up(Blueprint.DEFAULT.with(Setting.STORE_ROUTE, mountPoint.toString())))
                .hasMessageContaining("mounted");
        assertThat(mountPoint).isEmptyDirectory();

        Files.delete(mountPoint);
        Files.createSymbolicLink(mountPoint, dir.resolve("store"));
        fleet.send("kept", event(2));
        assertCountsTo(2, "kept");
        fleet.awaitStatus(status -> status.movesPending() == 0);
        fleet.verify();
    }

    @Test
    @Order(2)
    void lostCheckpointsAreRebuiltFromTheInput() throws IOException, InterruptedException {
        fleet.send("rebuilt", event(1));
        fleet.await(VEHICLE_WINDOWS, "rebuilt", 1);
        WORKERS.forEach(fleet.local::kill);
        for (LaneId lane : fleet.layout.lanes()) {
            Utils.delete(dir.resolve("store/lane-" + lane.stage() + "-" + lane.index())
                    .toFile());
        }
        WORKERS.forEach(new Disks(dir)::empty);
        fleet.local.up(Blueprint.DEFAULT);
        fleet.send("rebuilt", event(2));

        assertCountsTo(2, "rebuilt");
        fleet.verify();
    }

    @Test
    @Order(3)
    void inputThatIsRemovedBeforeItIsReadStopsItsLaneAndIsNamed() {
        Partition lane = new Partition(TELEMETRY, fleet.laneOf("trimmed"));
        WORKERS.forEach(fleet.local::kill);
        fleet.send("trimmed", event(1));
        long end = fleet.kafka.totalEnd(List.of(lane));
        await(fleet.kafka
                .admin()
                .deleteRecords(Map.of(StockKafka.inKafka(lane), RecordsToDelete.beforeOffset(end)))
                .all());
        fleet.send("trimmed", event(2));
        fleet.local.up(Blueprint.DEFAULT);

        fleet.awaitProblem(lane.toString(), "to " + (end - 1), "removed");
        String spared = IntStream.range(0, 100)
                .mapToObj(n -> "spared-" + n)
                .filter(name -> fleet.laneOf(name) != lane.index())
                .findFirst()
                .orElseThrow();
        fleet.send(spared, event(1));
        assertCountsTo(1, spared);
        assertThat(fleet.readNow(SCORES, "trimmed")).isEmpty();
    }

    @Test
    @Order(4)
    void addedPartitionsAreNoticed() {
        await(fleet.kafka
                .admin()
                .createPartitions(Map.of(TELEMETRY, NewPartitions.increaseTo(Fleet.LANES + 1)))
                .all());

        fleet.awaitProblem(TELEMETRY, "more partitions");
    }

    @Test
    @Order(5)
    void anInputThatIsMadeAgainIsNotRead() {
        WORKERS.forEach(fleet.local::kill);
        await(fleet.kafka.admin().deleteTopics(List.of(TELEMETRY)).all());
        await(fleet.kafka
                .admin()
                .createTopics(List.of(new NewTopic(TELEMETRY, Fleet.LANES, (short) 3)))
                .all());
        WORKERS.forEach(fleet.local::startInBackground);

        fleet.awaitProblem(TELEMETRY, "deleted");
    }

    private static void assertCountsTo(int count, String vehicle) {
        assertThat(fleet.await(SCORES, vehicle, count, Score.parser()).stream()
                        .map(Score::getCount)
                        .toList())
                .isEqualTo(LongStream.rangeClosed(1, count).boxed().toList());
    }
}
