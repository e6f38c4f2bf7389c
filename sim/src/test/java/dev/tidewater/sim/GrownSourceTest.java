package dev.tidewater.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.savepoint.SavepointRun;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Actor;
import dev.tidewater.sim.world.Scheduler;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A source gains partitions under load, and its producers use those before any node has heard of them.
@Tag("slow")
class GrownSourceTest {
    @ParameterizedTest
    @CsvSource({"1, 0, true", "2, 12000, false", "3, 12000, true"})
    void aRestoredJobGoesOnFromBeforeTheirFirstRecord(long seed, long afterMs, boolean hasLaterCheckpoint)
            throws IOException {
        try (ResizeLossScene scene = new ResizeLossScene(seed, 1_000)) {
            scene.passMs(afterMs);
            scene.addPartitions();
            scene.passMs(3_000);
            assertThat(scene.problems()).contains("the source in was given more partitions");
            if (hasLaterCheckpoint) {
                assertThat(scene.accept(scene.keepState()))
                        .hasValueSatisfying(why -> assertThat(why).contains("cannot be kept"));
            }
            assertThat(scene.accept(Recovery.GO_BACK)).isEmpty();
            scene.replace();
            scene.demandRight();
        }
    }

    /// Its bins have standbys, and so a minute between checkpoints.
    @Test
    void soDoesOneThatHasKeptCheckpointsFromBeforeThat() throws IOException {
        try (ResizeLossScene scene = new ResizeLossScene(2, 5_000)) {
            scene.passMs(12_000);
            scene.addPartitions();
            scene.passMs(3_000);
            assertThat(scene.accept(scene.keepState())).isEmpty();
            scene.replace();
            scene.demandRight();
        }
    }

    @Test
    void partitionsThatAreAddedAtATakeoverUndoIt() throws IOException {
        try (ResizeLossScene scene = new ResizeLossScene(1, 1_000)) {
            scene.resize(2);
            scene.addPartitions();
            scene.passMs(3_000);
            assertThat(scene.accept(Recovery.GO_BACK)).isEmpty();

            scene.replace();
            scene.demandRight();
        }
    }

    /// An upgrade has reached only the first lane when the coordinators die. The others hear of it after the stop.
    @Test
    void aLaneThatBeginsAnUpgradeAfterTheStopDoesNotFailTheSavepoint() {
        try (ResizeLossScene scene = new ResizeLossScene(1, 1_000)) {
            World world = scene.job().world();
            assertThat(world.layout().spec().lanes()).isGreaterThan(1);
            scene.job().coordinators().forEach(Node::kill);
            LaneId first = new LaneId(0, 0);
            Actor sender = scene.job().workers().getFirst().machine().newActor();
            sender.start(() -> Scheduler.SECOND);
            new Control.Upgrade(new JobVersion(
                            JobVersion.FIRST + 1,
                            JobVersion.FIRST_ID,
                            world.scheduler().wallMs() + 1_000))
                    .appendTo(
                            world.brokers()
                                    .connect(sender)
                                    .appender(world.input(first).name()),
                            new Signer(world.layout().spec()),
                            first);
            scene.passMs(20_000);
            scene.addPartitions();
            scene.passMs(500);
            scene.job().coordinators().forEach(Node::start);
            scene.passMs(10_000);
            assertThat(scene.accept(Recovery.GO_BACK)).isEmpty();

            assertThat(scene.beginSavepoint("final", true)).isEmpty();
            SavepointRun run = scene.awaitSavepoint();
            assertThat(run.state()).as("%s", run.reason()).isEqualTo(SavepointRun.State.WHOLE);
        }
    }

    @Test
    void nothingTakesTheJobPastItsStop() throws IOException {
        try (ResizeLossScene scene = new ResizeLossScene(4, 1_000)) {
            scene.passMs(12_000);
            scene.addPartitions();
            scene.passMs(3_000);
            Map<Partition, Long> backup = scene.backUp();
            assertThat(scene.accept(Recovery.GO_BACK)).isEmpty();

            assertThat(scene.beginSavepoint("live", false))
                    .hasValueSatisfying(why -> assertThat(why).contains("--final"));
            assertThat(scene.beginSavepoint("cancelled", true)).isEmpty();
            scene.await(() -> scene.lastSavepoint().state() == SavepointRun.State.SAVING);
            assertThat(scene.ask(leader -> leader.savepoints().cancel())).isEmpty();
            scene.job().nodes().forEach(Node::kill);
            scene.job().nodes().forEach(Node::start);
            scene.passMs(10_000);
            assertThat(scene.problems()).contains("goes no further");

            assertThat(scene.lose(ResizeLossScene.Part.LEDGER, backup)).isTrue();
            assertThat(scene.accept(Recovery.GO_BACK)).isEmpty();
            scene.replace();
            scene.demandRight();
        }
    }

    @Test
    void aSavepointThatIsUnderWayFailsAndSaysWhy() {
        try (ResizeLossScene scene = new ResizeLossScene(1, 1_000)) {
            assertThat(scene.beginSavepoint("early", true)).isEmpty();
            scene.addPartitions();

            assertThat(scene.awaitSavepoint().reason()).contains("gained partitions");
        }
    }

    @ParameterizedTest
    @CsvSource({"1", "2", "3"})
    void theHaltedJobStopsCleanlyAndStillGoesBack(long seed) throws IOException {
        try (ResizeLossScene scene = new ResizeLossScene(seed, 1_000)) {
            scene.passMs(12_000);
            scene.addPartitions();
            scene.passMs(3_000);

            for (int stop = 1; stop <= 2; stop++) {
                assertThat(leftOpenByAStop(scene)).as("stop %d", stop).isEmpty();
                scene.job().nodes().forEach(Node::start);
                scene.passMs(10_000);
                assertThat(scene.problems()).contains("the source in was given more partitions");
            }

            assertThat(scene.accept(Recovery.GO_BACK)).isEmpty();
            scene.replace();
            scene.demandRight();
        }
    }

    @Test
    void aStopIsNotCleanIfRecordsAreLostAsWell() {
        try (ResizeLossScene scene = new ResizeLossScene(1, 1_000)) {
            Map<Partition, Long> backup = scene.backUp();
            scene.passMs(12_000);
            scene.addPartitions();
            scene.passMs(3_000);
            assertThat(scene.lose(ResizeLossScene.Part.SINK, backup)).isTrue();

            assertThat(leftOpenByAStop(scene)).contains(new LaneId(0, 0));
        }
    }

    /// Stops the nodes as `down` does, and returns the lanes whose ledgers do not say where all output ends.
    private static List<LaneId> leftOpenByAStop(ResizeLossScene scene) {
        scene.job().coordinators().forEach(Node::kill);
        scene.job().workers().forEach(WorkerNode::cease);
        scene.await(() -> scene.job().workers().stream().noneMatch(Node::isRunning));
        World world = scene.job().world();
        return world.layout().lanes().stream()
                .filter(lane -> !ledgerOf(world, lane).withOpenOutput().isEmpty())
                .toList();
    }

    private static LaneLedger ledgerOf(World world, LaneId lane) {
        LaneLedger ledger = new LaneLedger(world.layout(), lane);
        for (Stored stored :
                world.brokers().partition(world.layout().ledger(lane)).records()) {
            Stored.Payload record = stored.payload();
            ledger.apply(LedgerCodec.decode(
                    requireNonNull(record.key()), requireNonNull(record.value()), LedgerRecord.class));
        }
        return ledger;
    }
}
