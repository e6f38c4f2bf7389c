package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.sim.cluster.Janitor;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.sim.invariant.DiskIsOnlyACache;
import dev.tidewater.sim.invariant.Ledgers;
import dev.tidewater.sim.state.SimDrive;
import dev.tidewater.sim.state.StateHabits;
import dev.tidewater.sim.world.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Workers whose disks hold a state that no longer changes. The third and the sixth make up a rack.
class ReturningDisksTest {
    private static final int KEYS = 200;

    private Scene scene;
    private Map<Integer, String> owners;
    private long downloadedBytes;

    /// Starting all again gives the standbys their owners' files.
    private void begin(int workers, int standbys) {
        scene = new Scene(Setup.standard(workers, 1)
                .withStandbys(standbys)
                .withDearState()
                .withState(new StateHabits(false, 200 * Scheduler.MS, 0, Integer.MAX_VALUE, Integer.MAX_VALUE)));
        Ledgers ledgers = new Ledgers(scene.world.layout(), scene.world.brokers(), scene.world.scheduler());
        ledgers.watch(new DiskIsOnlyACache(ledgers, scene.world.store()));
        Janitor.employ(scene.cluster, ledgers::onDeletion);
        sendToAll();
        scene.pass(30);
        scene.cluster.nodes().forEach(Node::kill);
        scene.cluster.nodes().forEach(Node::start);
        scene.pass(40);
        assertThat(status().binsWithoutStandby()).isEqualTo(standbys == 0 ? status().bins() : 0);
        owners = owners();
        downloadedBytes = downloadedBytes();
    }

    @AfterEach
    void checkAnswers() {
        sendToAll();
        scene.await(() -> scene.output().size() >= 2 * KEYS);
        assertThat(scene.output())
                .containsExactlyInAnyOrderElementsOf(IntStream.range(0, 2 * KEYS)
                        .mapToObj(i -> "v" + i % KEYS + " " + (1 + i / KEYS))
                        .toList());
        scene.close();
    }

    @Test
    void aRollingRestartCopiesNothingAndLeavesEachBinWhereItWas() {
        begin(4, 1);
        for (WorkerNode worker : scene.cluster.workers()) {
            stop(worker);
            scene.pass(20);
            worker.start();
            scene.pass(25);
            assertThatAllIsAsBefore();
        }
        assertThat(downloadedBytes()).isEqualTo(downloadedBytes);
    }

    @Test
    void withoutStandbysAWorkerGetsItsOwnBinsBack() {
        begin(4, 0);
        WorkerNode worker = scene.cluster.workers().get(1);
        long before = ((SimDrive) worker.drive()).downloadedBytes();
        stop(worker);
        worker.start();
        scene.pass(30);

        assertThat(owners()).isEqualTo(owners);
        assertThat(((SimDrive) worker.drive()).downloadedBytes()).isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostRackIsWaitedFor(boolean hadTheLeader) {
        begin(6, 1);
        List<WorkerNode> rack =
                List.of(scene.cluster.workers().get(2), scene.cluster.workers().get(5));
        rack.forEach(WorkerNode::kill);
        if (hadTheLeader) {
            scene.cluster.leaders().forEach(Node::kill);
        }
        scene.pass(60);
        assertThat(status().running()).isTrue();
        assertThat(status().problems()).anyMatch(problem -> problem.contains("for w3 and 1 more to come back"));
        scene.cluster.nodes().forEach(Node::start);
        scene.pass(30);

        assertThatAllIsAsBefore();
        assertThat(downloadedBytes()).isEqualTo(downloadedBytes);
    }

    @Test
    void oneKilledWorkerIsNotWaitedForLongerThanItsCopiesTake() {
        begin(4, 1);
        scene.cluster.workers().getFirst().kill();
        scene.pass(20);
        assertThat(status().binsWithoutStandby()).isZero();
    }

    @Test
    void aDrainEndsTheWaitForAStoppedWorker() {
        begin(4, 1);
        stop(scene.cluster.workers().getFirst());
        scene.pass(30);
        assertThat(status().binsWithoutStandby()).isPositive();

        var _ = scene.leader().drain("w1");
        scene.pass(15);
        assertThat(status().binsWithoutStandby()).isZero();
        assertThat(status().problems()).isEmpty();
    }

    /// It is also killed once while it copies.
    @ParameterizedTest
    @ValueSource(strings = {"empty", "old", "damaged"})
    void aWorkerWithAnotherDiskCopiesWhatItLacks(String disk) {
        begin(4, 1);
        WorkerNode worker = scene.cluster.workers().getFirst();
        stop(worker);
        switch (disk) {
            case "empty" -> worker.drive().wipe();
            case "old" -> worker.drive().swapForOld();
            default -> worker.drive().corrupt();
        }
        worker.start();
        scene.await(() -> downloadedBytes() > downloadedBytes);
        worker.kill();
        worker.start();
        scene.pass(80);
        assertThatAllIsAsBefore();
    }

    private void assertThatAllIsAsBefore() {
        assertThat(owners()).isEqualTo(owners);
        assertThat(status().binsWithoutStandby()).isZero();
        assertThat(status().problems()).isEmpty();
    }

    private void stop(WorkerNode worker) {
        worker.leave();
        scene.await(() -> !worker.isRunning());
    }

    private void sendToAll() {
        IntStream.range(0, KEYS).forEach(key -> scene.send("key" + key, "v" + key));
    }

    private StatusView status() {
        return scene.leader().status();
    }

    private Map<Integer, String> owners() {
        return scene.leader().owners().stream()
                .collect(Collectors.toMap(owner -> owner.bin(), owner -> owner.worker()));
    }

    private long downloadedBytes() {
        return scene.cluster.workers().stream()
                .mapToLong(worker -> ((SimDrive) worker.drive()).downloadedBytes())
                .sum();
    }
}
