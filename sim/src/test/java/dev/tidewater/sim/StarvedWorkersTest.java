package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.coordinator.runtime.CoordinatorSettings;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.log.Partition;
import dev.tidewater.sim.LoadedScene.Extra;
import dev.tidewater.sim.LoadedScene.Load;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Machine;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Workers get the processor only in short bursts, while events keep coming.
@Tag("slow")
class StarvedWorkersTest {
    private static final int LANES = 4;

    private final Dice dice = new Dice(7);
    private final Set<Long> writers = new HashSet<>();
    private boolean isStarving = true;
    private int sent;

    @ParameterizedTest
    @CsvSource({"2, 1200", "2, 2500", "3, 2500", "3, 5000"})
    void evictionsOfTwoStarvedWorkersEnd(int workers, int longestWaitMs) {
        try (Scene scene = starve(workers, 2, longestWaitMs)) {
            assertThatEvictionsEnd(scene);
        }
    }

    @Test
    void soDoThoseOfWorkersThatWaitForLongerThanAnyTimeOut() {
        try (Scene scene = starve(3, 2, 20_000)) {
            assertThatEvictionsEnd(scene);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "3, 2"})
    void workersThatWereEvictedGetBinsAgainAlthoughTheOthersAreOftenLate(int cutOff, int leastEvicted) {
        try (Scene scene = starve(4, 4, 2_500)) {
            feed(scene, 10);
            List<Machine> machines = scene.cluster.workers().stream()
                    .limit(cutOff)
                    .map(Node::machine)
                    .toList();
            Runnable heal =
                    scene.world.network().cut((from, _) -> machines.stream().anyMatch(each -> each.equals(from)));
            feed(scene, 20);
            heal.run();
            feed(scene, 240);

            assertThat(writers).hasSizeGreaterThanOrEqualTo(4 + leastEvicted);
            assertThat(scene.leader().status().workers())
                    .extracting(StatusView.WorkerView::bins)
                    .containsExactly(1, 1, 1, 1);
        }
    }

    @Test
    void aWorkerThatIsNoLongerStarvedIsEvictedAsSoonAsAnyOther() {
        try (Scene scene = starve(3, 2, 5_000)) {
            feed(scene, 240);
            isStarving = false;
            feed(scene, 70);
            assertThat(scene.leader().status().workers().getFirst().bins()).isPositive();

            scene.cluster.workers().getFirst().machine().pause();
            feed(scene, 3);

            assertThat(scene.leader().status().workers().getFirst().bins()).isZero();
        }
    }

    @Test
    void aWorkerThatIsStarvedOnlyAsItStartsIsNotEvicted() {
        try (Scene scene = new Scene(Setup.standard(3, 1), LANES)) {
            scene.cluster.tap((writer, _) -> writers.add(writer.id()));
            stutter(scene.cluster.workers().getFirst().machine(), 2_500, 400);
            feed(scene, 15);
            isStarving = false;
            feed(scene, 5);

            assertThat(scene.leader().status().running()).isTrue();
            assertThat(writers).as("the writers").hasSize(3);
        }
    }

    @Test
    void starvedWorkersKeepUpWithATenthOfTheirTimeIfNoneIsEvicted() {
        Setup usual = Setup.standard(4, 1);
        CoordinatorSettings leader = usual.coordinator();
        CoordinatorSettings patient = new CoordinatorSettings(
                leader.expectedWorkers(),
                leader.placementWaitMs(),
                leader.standbys(),
                60_000,
                leader.leaderTimeoutMs(),
                leader.summaryInterval(),
                leader.inputRetentionMs(),
                leader.pointReachMs(),
                leader.pace(),
                leader.stuckInputs());
        Setup setup = new Setup(
                4,
                1,
                usual.coordinators(),
                usual.worker(),
                patient,
                usual.state(),
                usual.delayUs(),
                usual.batchRecords());

        assertThat(longestWaitMsOnAStarvedMachine(setup)).isLessThan(15_000);
    }

    /// Who is evicted when is a matter of chance, so there are several runs.
    @Test
    void theirOutputResumesWithinTwoMinutesOfTheirEvictions() {
        for (int run = 0; run < 3; run++) {
            assertThat(longestWaitMsOnAStarvedMachine(Setup.standard(4, 1)))
                    .as("the longest wait")
                    .isLessThan(120_000);
        }
    }

    /// Each worker's own events take a tenth of its time, and it runs for about a quarter.
    private long longestWaitMsOnAStarvedMachine(Setup setup) {
        try (LoadedScene scene = new LoadedScene(setup, LANES, 16, new Load(Extra.NOTHING, 500, 5, 80 * MS, 0))) {
            scene.feed(120);
            long fromMs = scene.nowMs();
            isStarving = true;
            scene.cluster.workers().forEach(worker -> stutter(worker.machine(), 5_000, 1_500));
            scene.feed(240);
            isStarving = false;
            scene.finish();

            return scene.waitMs(LoadedScene.ANSWERS, 1, fromMs, scene.nowMs());
        }
    }

    private void assertThatEvictionsEnd(Scene scene) {
        feed(scene, 180);
        int before = writers.size();
        int due = sent;
        feed(scene, 300);

        assertThat(writers.size()).as("writers after the first minutes").isEqualTo(before);
        assertThat(IntStream.range(0, LANES)
                        .map(lane -> scene.world
                                .brokers()
                                .partition(new Partition("out", lane))
                                .records()
                                .size())
                        .sum())
                .as("outputs")
                .isBetween(due, sent);
    }

    private Scene starve(int workers, int starved, int longestWaitMs) {
        Scene scene = new Scene(Setup.standard(workers, 1).withColdShare(0.05), LANES);
        scene.cluster.tap((writer, _) -> writers.add(writer.id()));
        scene.pass(15);
        scene.cluster.workers().subList(0, starved).forEach(worker -> stutter(worker.machine(), longestWaitMs, 400));
        return scene;
    }

    private void stutter(Machine machine, int longestWaitMs, int longestRunMs) {
        if (isStarving) {
            machine.pause();
            machine.scheduler().after(dice.between(0, longestWaitMs) * MS, () -> {
                machine.resume();
                machine.scheduler()
                        .after(
                                dice.between(20, longestRunMs) * MS,
                                () -> stutter(machine, longestWaitMs, longestRunMs));
            });
        }
    }

    private void feed(Scene scene, int seconds) {
        for (int i = 0; i < 5 * seconds; i++) {
            byte[] key = ("k" + sent++ % 500).getBytes(UTF_8);
            int lane = scene.world.layout().stage(0).laneOf(KeyHash.of(key, 0, key.length));
            scene.world.brokers().partition(new Partition("in", lane)).produce(new Stored.Payload(key, key, Map.of()));
            scene.world.scheduler().runFor(200 * MS);
        }
    }
}
