package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Partition;
import dev.tidewater.sim.LoadedScene.Extra;
import dev.tidewater.sim.LoadedScene.Load;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Machine;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Four workers with standbys, each about a tenth busy, and a job with a later stage that waits for all of them.
@Tag("slow")
class DemotionTest {
    private static final long PROMPT_MS = 100;

    private final LoadedScene scene =
            new LoadedScene(Setup.standard(4, 1), 4, 32, new Load(Extra.LATER_STAGE, 500, 400, MS, 0));
    private final WorkerNode victim = scene.cluster.workers().getFirst();

    @BeforeEach
    void warmUp() {
        scene.feed(20, 50);
        scene.feed(3);
        assertThat(status().binsWithoutStandby()).isZero();
    }

    @AfterEach
    void stop() {
        scene.close();
    }

    @ParameterizedTest
    @CsvSource({"processor, 2500", "disk, 1500", "network, 4000"})
    void everySinkIsSoonPromptAgainWhileOneWorkerStaysSlow(String part, long withinMs) {
        long fromMs = scene.nowMs();
        var _ = slowDown(part);
        scene.feed(20);

        assertThat(view().bins()).isZero();
        assertThat(status().problems()).anyMatch(text -> text.startsWith("w1 is slow") && text.contains(part));
        assertThat(demoted()).containsExactly("w1");
        assertThat(status().binsWithoutStandby()).isZero();
        scene.finish();
        for (String sink : List.of(LoadedScene.ANSWERS, LoadedScene.EXTRAS)) {
            assertThat(scene.waitMs(sink, 1, fromMs + withinMs, fromMs + 19_000))
                    .as(sink)
                    .isLessThan(PROMPT_MS);
        }
    }

    /// Each start loses other packets. In the last, the delay falls by chance just as it has lasted long enough, which
    /// once passed for catching up.
    @ParameterizedTest
    @ValueSource(longs = {74, 296, 370})
    void aWorkerThatLosesPacketsIsDemotedForBeingBehindItsStandbys(long startMs) {
        scene.scheduler.runFor(startMs * MS);
        var _ = slowDown("network");
        scene.feed(4);

        assertThat(view().demoted()).contains("network").endsWith("while their standbys kept up");
        assertThat(view().bins()).isZero();
        assertThat(demoted()).containsExactly("w1");
    }

    /// It runs for 5 ms in every 50, which is enough for this load.
    @Test
    void aWorkerThatStuttersLosesItsBinsAlthoughItKeepsUpAndFailsItsTrial() {
        long fromMs = scene.nowMs();
        var _ = victim.machine().throttle(50 * MS);
        scene.feed(2, 40);
        assertThat(view().bins()).isZero();

        scene.feed(5, 40);
        for (int second = 0; second < 70; second++) {
            scene.scheduler.runFor(1_000 * MS);
            assertThat(demoted()).containsExactly("w1");
        }
        assertThat(scene.waitMs(LoadedScene.ANSWERS, 1, fromMs + 1_500, scene.nowMs()))
                .isLessThan(30);
    }

    /// Every worker's output waits for the exchange's broker, and so would a takeover's fence.
    @ParameterizedTest
    @ValueSource(longs = {50, 200})
    void aSlowWorkerIsNotEvictedForAReleaseThatWaitsForBrokersForWhichOthersWaitToo(long periodMs) {
        Object exchange = scene.world
                .brokers()
                .partition(new Partition(scene.world.layout().stage(1).topic(), 0));
        var _ = scene.world.network().slow((from, _) -> exchange.equals(from), () -> 800 * MS);
        scene.feed(2);
        var _ = victim.machine().throttle(periodMs * MS);
        scene.feed(15, 40);

        assertThat(demoted()).containsExactly("w1");
        assertThat(view().bins()).isZero();
        assertThat(view().evicted()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"50, false", "200, true"})
    void itIsEvictedOnlyIfThatIsQuickerThanItsRelease(long periodMs, boolean isEvicted) {
        var _ = victim.machine().throttle(periodMs * MS);
        scene.feed(5, 40);

        assertThat(view().bins()).isZero();
        assertThat(view().evicted() != null).isEqualTo(isEvicted);
    }

    /// For a moment afterwards it gets no input and is woken late, as when much has piled up on its machine.
    @Test
    void oneLongStallDemotesNobodyButASecondDoes() {
        assertThatOutputIsLateAndNobodyIsDemoted(this::stallForTwoSeconds);
        stallForTwoSeconds();
        assertThat(demoted()).containsExactly("w1");
    }

    private void stallForTwoSeconds() {
        Machine machine = victim.machine();
        Object input = scene.world.brokers().partition(new Partition("in", 0));
        machine.stall(2_000 * MS);
        scene.scheduler.after(2_000 * MS, () -> scene.scheduler.after(800 * MS, machine.throttle(50 * MS)));
        scene.scheduler.after(
                2_800 * MS, scene.world.network().cut((from, to) -> input.equals(from) && machine.equals(to)));
        scene.feed(6);
    }

    @Test
    void aWorkerIsNotJudgedByItsFirstInputHoweverLateThatComes() {
        try (LoadedScene idle =
                new LoadedScene(Setup.standard(4, 1), 4, 32, new Load(Extra.NOTHING, 500, 100, MS, 0))) {
            idle.scheduler.runFor(45_000 * MS);
            var _ = idle.cluster.workers().getFirst().machine().throttle(200 * MS);
            idle.feed(8);
            assertThat(idle.leader().status().workers()).allMatch(worker -> worker.demoted() == null);

            idle.feed(12);
            assertThat(idle.leader().status().workers().getFirst().demoted()).isNotNull();
        }
    }

    private Runnable slowDown(String part) {
        return switch (part) {
            case "processor" -> victim.machine().throttle(200 * MS);
            case "network" -> scene.world.network().loseSome(victim.machine());
            default -> {
                victim.drive().setSlow(true);
                yield () -> victim.drive().setSlow(false);
            }
        };
    }

    @Test
    void itGetsItsShareBackOnlyAMinuteAfterItIsWellAlsoFromAnotherLeader() {
        Runnable cure = slowDown("processor");
        scene.feed(10);
        var killed = scene.cluster.leaders().getFirst();
        killed.kill();
        scene.feed(80, 100);
        assertThat(view().bins()).isZero();

        cure.run();
        scene.feed(50, 20);
        assertThat(view().bins()).isZero();
        scene.feed(40, 20);
        assertThat(view().bins()).isPositive();
        assertThat(status().problems()).containsExactly("no worker reaches the coordinator at " + killed.machine());
    }

    @Test
    void aRestartEndsItsTrial() {
        Runnable cure = slowDown("processor");
        scene.feed(5);
        assertThat(demoted()).containsExactly("w1");
        cure.run();
        victim.kill();
        victim.start();
        scene.feed(3);
        assertThat(demoted()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anOperatorsMoveEndsItTooUnlessItIsStillSlow(boolean isCured) {
        Runnable cure = victim.machine().throttle(50 * MS);
        scene.feed(10, 100);
        assertThat(demoted()).containsExactly("w1");
        if (isCured) {
            cure.run();
            scene.feed(2, 100);
        }

        var plan = scene.leader().move(0, BinSet.range(0, 3), "w1", Tenure.AT_ONCE, Start.NOW);
        scene.feed(20, 100);

        assertThat(plan).isCompleted();
        assertThat(view().bins()).isEqualTo(isCured ? 3 : 0);
        assertThat(demoted()).isEqualTo(isCured ? List.of() : List.of("w1"));
        assertThat(status().movesPending()).isZero();
    }

    @Test
    void workersThatTurnSlowOneAfterAnotherAreNotAllDemoted() {
        for (WorkerNode worker : scene.cluster.workers().subList(0, 3)) {
            var _ = worker.machine().throttle(200 * MS);
            scene.feed(20, 100);
        }
        assertThat(demoted()).containsExactly("w1", "w2");
    }

    @ParameterizedTest
    @CsvSource({"50, 700", "200, 700"})
    void aSecondSlowWorkerLosesItsBinsAsSoonAsTheFirst(long periodMs, long withinMs) {
        for (WorkerNode worker : scene.cluster.workers().subList(0, 2)) {
            long fromMs = scene.nowMs();
            var _ = worker.machine().throttle(periodMs * MS);
            scene.feed(15, 100);
            for (String sink : List.of(LoadedScene.ANSWERS, LoadedScene.EXTRAS)) {
                assertThat(scene.waitMs(sink, 1, fromMs + withinMs, fromMs + 14_000))
                        .as(sink)
                        .isLessThan(PROMPT_MS);
            }
        }
        assertThat(demoted()).containsExactly("w1", "w2");
    }

    @ParameterizedTest
    @ValueSource(longs = {50, 200})
    void soDoesOneWhoseBinsDoNotAllHaveAStandby(long periodMs) {
        scene.cluster.workers().getLast().kill();
        scene.feed(2, 100);
        assertThat(status().binsWithoutStandby()).isPositive();

        long fromMs = scene.nowMs();
        var _ = victim.machine().throttle(periodMs * MS);
        scene.feed(15, 100);
        assertThat(view().bins()).isZero();
        assertThat(scene.waitMs(LoadedScene.EXTRAS, 1, fromMs + 1_000, fromMs + 14_000))
                .isLessThan(PROMPT_MS);
    }

    /// The others are slowed five times, and keep up with their own bins. It is slowed forty times.
    @Test
    void aSlowWorkerAmongBusyOnesSoonLosesItsBins() {
        scene.cluster.workers().stream().skip(1).forEach(worker -> {
            var _ = worker.machine().throttle(25 * MS);
            scene.scheduler.runFor(37 * MS);
        });
        scene.feed(3, 100);

        var _ = slowDown("processor");
        scene.feed(3, 100);

        assertThat(status().workers().stream().skip(1)).allMatch(worker -> worker.lagMs() < PROMPT_MS);
        assertThat(view().bins()).as("the slow worker's bins").isZero();
    }

    @Test
    void aHotKeyDemotesNobody() {
        scene.scheduler.every(MS * 2 / 3, () -> scene.send("hot"));
        assertThatOutputIsLateAndNobodyIsDemoted(() -> scene.feed(15));
        List<String> lagging = status().workers().stream()
                .filter(worker -> worker.lagMs() > 1_000)
                .map(StatusView.WorkerView::name)
                .toList();
        assertThat(lagging).hasSize(1);
        assertThat(status().problems())
                .filteredOn(text -> text.contains("overloaded"))
                .singleElement()
                .asString()
                .startsWith(lagging.getFirst())
                .endsWith("short of processor time");
    }

    @Test
    void norDoesAnOverloadOrItsEnd() {
        assertThatOutputIsLateAndNobodyIsDemoted(() -> {
            scene.feed(5, 6_000);
            scene.feed(20);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"in", LoadedScene.ANSWERS})
    void norDoesABrokerThatIsSlowWithOnePartition(String topic) {
        Object partition = scene.world.brokers().partition(new Partition(topic, 0));
        Dice dice = new Dice(3);
        var _ = scene.world.network().slow((from, _) -> partition.equals(from), () -> dice.between(300, 900) * MS);
        assertThatOutputIsLateAndNobodyIsDemoted(() -> scene.feed(30));
    }

    @Test
    void outputThatKafkaKeepsWaitingIsAProblemOnceThatLasts() {
        Object sink = scene.world.brokers().partition(new Partition(LoadedScene.ANSWERS, 0));
        var _ = scene.world.network().slow((from, _) -> sink.equals(from), () -> 600 * MS);
        scene.feed(5);
        assertThat(status().problems()).isEmpty();
        scene.feed(10);
        assertThat(status().problems())
                .singleElement()
                .asString()
                .startsWith("w1")
                .contains("Kafka takes");
    }

    @Test
    void aStageThatWaitsNamesTheWorkerThatItWaitsFor() {
        Object input = scene.world.brokers().partition(new Partition("in", 0));
        var _ = scene.world.network().cut((from, _) -> input.equals(from));
        scene.feed(6);
        assertThat(status().problems()).anyMatch(text -> text.endsWith("to report their output; they are on w1"));
    }

    @Test
    void norAMachineOnWhichAllAreSlow() {
        scene.cluster.workers().forEach(worker -> {
            var _ = worker.machine().throttle(200 * MS);
            scene.scheduler.runFor(37 * MS);
        });
        assertThatOutputIsLateAndNobodyIsDemoted(() -> scene.feed(30));
    }

    @Test
    void norAShortPauseNowAndThen() {
        scene.scheduler.every(3_000 * MS, () -> {
            victim.machine().pause();
            scene.scheduler.after(700 * MS, victim.machine()::resume);
        });
        assertThatOutputIsLateAndNobodyIsDemoted(() -> scene.feed(30));
    }

    private void assertThatOutputIsLateAndNobodyIsDemoted(Runnable load) {
        long fromMs = scene.nowMs();
        load.run();
        assertThat(scene.waitMs(LoadedScene.ANSWERS, 1, fromMs, scene.nowMs())).isGreaterThan(3 * PROMPT_MS);
        assertThat(status().workers()).allMatch(worker -> worker.demoted() == null && worker.evicted() == null);
    }

    private List<String> demoted() {
        return status().workers().stream()
                .filter(worker -> worker.demoted() != null)
                .map(StatusView.WorkerView::name)
                .toList();
    }

    private StatusView.WorkerView view() {
        return status().workers().getFirst();
    }

    private StatusView status() {
        return scene.leader().status();
    }
}
