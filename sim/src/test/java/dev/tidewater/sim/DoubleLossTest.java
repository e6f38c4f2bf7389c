package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.sim.cluster.Janitor;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.state.RealStore;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// A power cut takes the store's latest files and the workers' disks. The lane's first record has been trimmed.
@Tag("slow")
class DoubleLossTest {
    /// Long enough for a point to be taken, and to replace all older ones.
    private static final int RENEWAL_SECONDS = 660;

    private final Scene scene =
            new Scene(DamagedStoreTest.realState(Setup.standard(2, 1).withStandbys(0)));
    private final RealStore store = (RealStore) scene.world.store();
    private final LaneLedger ledger = scene.watchLedger();

    @BeforeEach
    void start() {
        Janitor.employ(scene.cluster, _ -> {}, 1);
        scene.pass(5);
        send("a", 30);
        scene.source.trim(1);
    }

    @AfterEach
    void stop() {
        scene.close();
    }

    @Test
    void binsGoBackToTheirPoint() {
        Runnable cut = store.stopSyncing();
        send("b", 25);
        send("c", 5);

        restartAfter(cut);
        send("d", 90);

        assertThat(scene.output()).containsExactly("a 1", "b 2", "c 3", "d 4");
    }

    /// In the longer time, the lost input reaches the checkpoints.
    @ParameterizedTest
    @ValueSource(ints = {5, 60})
    void theyDoSoIfKafkaHasLostItsEndToo(int lostSeconds) {
        Runnable cut = store.stopSyncing();
        send("b", 25);
        long end = scene.source.end();
        send("c", lostSeconds);

        restartAfter(cut, () -> scene.world.brokers().goBack(scene.source, end));
        scene.acceptLosses();
        send("d", 90);

        assertThat(scene.output()).containsExactly("a 1", "b 2", "c 3", "d 3");
    }

    @Test
    void anEarlierLossDoesNotSpoilALaterPoint() {
        loseAndAccept("lost", false);
        send("b", RENEWAL_SECONDS);
        Runnable cut = store.stopSyncing();
        send("c", 25);
        long end = scene.source.end();
        send("lost too", 5);

        restartAfter(cut, () -> scene.world.brokers().goBack(scene.source, end));
        scene.acceptLosses();
        send("d", 90);

        assertThat(scene.output()).containsExactly("a 1", "lost 2", "b 2", "c 3", "lost too 4", "d 4");
    }

    @Test
    void aPointOfLostInputIsNotUsedThoughTheLaneHasGrownPastIt() {
        long end = scene.source.end();
        send("lost", RENEWAL_SECONDS);
        Runnable cut = store.stopSyncing();
        send("lost too", 25);
        long formerEnd = scene.source.end();
        scene.world.brokers().goBack(scene.source, end);
        scene.pass(10);
        scene.acceptLosses(recovery(true, end));
        while (scene.source.end() <= formerEnd) {
            scene.send("other", "new");
        }
        scene.pass(25);

        restartAfter(cut);

        demandThatBinsWait();
    }

    @Test
    void norIfItHadDoneSoBeforeTheLossWasNoticed() {
        long end = scene.source.end();
        send("lost", RENEWAL_SECONDS);
        Runnable cut = store.stopSyncing();
        send("lost too", 25);
        send("lost last", 25);
        long formerEnd = scene.source.end();

        restartAfter(cut, () -> {
            scene.world.brokers().goBack(scene.source, end);
            while (scene.source.end() <= formerEnd) {
                scene.send("other", "new");
            }
        });
        scene.acceptLosses(recovery(true, end));

        demandThatBinsWait();
    }

    @Test
    void noPointTakesBackLostInputThatLaterAnswersHaveCounted() {
        Runnable cut = store.stopSyncing();
        loseAndAccept("lost", true);
        send("b", 25);
        assertThat(scene.output()).endsWith("b 3");

        restartAfter(cut);

        demandThatBinsWait();
    }

    @Test
    void anOlderPointStillServesAfterTheJobHasGoneBack() {
        Runnable cut = store.stopSyncing();
        loseAndAccept("lost", false);
        send("b", 25);

        restartAfter(cut);
        send("d", 90);
        assertThat(scene.output()).containsExactly("a 1", "lost 2", "b 2", "d 3");
    }

    /// The first owner after the loss has opened its checkpoint, and the ledger has its counts.
    /// In the longer time it gets their digests too.
    @ParameterizedTest
    @CsvSource({
        "0, false, true",
        "0, true, true",
        "10, false, true",
        "0, false, false",
        "0, true, false",
        "10, false, false"
    })
    void aPointDropsNoOutputAfterAnOwnerHasGoneOnFromALoss(
            int ownedSeconds, boolean isSentWhileDown, boolean keepsState) {
        Runnable cut = store.stopSyncing();
        send("b", 25);
        long end = scene.source.end();
        send("lost", 60);
        scene.world.brokers().goBack(scene.source, end);
        scene.pass(10);
        var _ = scene.leader().acceptLosses(recovery(keepsState, end));
        scene.await(() ->
                ledger.rewinds().rollbackNumber() > 0 && ledger.all().stream().allMatch(ledger::hasCut));
        scene.pass(ownedSeconds);

        Runnable repair = store.backUp();
        Runnable input = () -> scene.send("key", "c");
        if (isSentWhileDown) {
            restartAfter(cut, input);
        } else {
            restartAfter(cut);
            input.run();
        }
        scene.pass(90);
        assertThat(scene.output()).endsWith(keepsState ? "lost 3" : "c 3");
        repair.run();
        send("d", 200);

        assertThat(scene.output())
                .containsExactly("a 1", "b 2", "lost 3", keepsState ? "c 4" : "c 3", keepsState ? "d 5" : "d 4");
    }

    /// The point's answers are fewer than the lost ones, as many, or more.
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aRepairedCheckpointDoesNotAnswerAgainWhatAPointHasAnswered(int answers) {
        Runnable repair = answerFromPoint(answers);

        restartAfter(repair);
        send("d", 90);

        List<String> expected = new ArrayList<>(List.of("a 1", "b 2", "lost 3", "lost 4"));
        IntStream.range(0, answers).forEach(i -> expected.add("c " + (3 + i)));
        expected.add("d " + (3 + answers));
        assertThat(scene.output()).isEqualTo(expected);
        assertThat(scene.problems()).isEmpty();
    }

    @Test
    void norDoesItAfterAnotherLoss() {
        Runnable repair = answerFromPoint(1);
        long end = scene.source.end();
        scene.send("key", "lost too");
        scene.await(() -> scene.output().contains("lost too 4"));

        restartAfter(repair, () -> scene.world.brokers().goBack(scene.source, end));
        scene.acceptLosses();
        scene.pass(90);

        assertThat(scene.output())
                .filteredOn(output -> output.startsWith("c"))
                .as("the answers to the input between two losses")
                .containsExactly("c 3");
    }

    @Test
    void aTimedMoveStopsNoBinThatHasAnsweredFromAPoint() {
        var _ = answerFromPoint(1);

        demandThatATimedMoveStopsNoBin();
    }

    /// The destination loads the repaired checkpoint, and keeps that copy when the owner publishes from the point.
    @Test
    void norDoesItAfterTheCheckpointIsRepaired() {
        answerFromPoint(1).run();

        demandThatATimedMoveStopsNoBin();
    }

    /// The key's bin is on w1, which takes its next checkpoint before the handoff.
    private void demandThatATimedMoveStopsNoBin() {
        long namedMs = scene.world.scheduler().wallMs() + 8_000;
        var _ = scene.leader().move(0, BinSet.range(0, 4), "w2", namedMs, Start.NOW);
        List<String> expected = new ArrayList<>(List.of("a 1", "b 2", "lost 3", "lost 4", "c 3"));
        List<String> problems = new ArrayList<>();
        for (int i = 0; i < 30; i++) {
            send("d", 1);
            expected.add("d " + (4 + i));
            problems.addAll(scene.problems());
        }

        assertThat(scene.leader().status().handoffs()).isPositive();
        assertThat(scene.output()).isEqualTo(expected);
        assertThat(problems).noneMatch(problem -> problem.contains("a replay gave other output"));
    }

    /// Returns what repairs the last checkpoint before the loss, which holds two lost inputs.
    private Runnable answerFromPoint(int answers) {
        Runnable cut = store.stopSyncing();
        send("b", 25);
        long end = scene.source.end();
        send("lost", 1);
        send("lost", 60);
        Runnable repair = store.backUp();
        restartAfter(cut, () -> scene.world.brokers().goBack(scene.source, end));
        var _ = scene.leader().acceptLosses(Recovery.GO_BACK);
        scene.await(() -> ledger.rewinds().rollbackNumber() > 0);
        for (int i = 0; i < answers; i++) {
            scene.send("key", "c");
        }
        scene.await(() -> scene.output().size() == 4 + answers);
        return repair;
    }

    private void demandThatBinsWait() {
        send("last", 90);
        assertThat(scene.output()).noneMatch(output -> output.startsWith("last"));
        assertThat(scene.problems())
                .anyMatch(problem -> problem.contains("corrupt or gone in the store"))
                .noneMatch(problem -> problem.contains("accept-loss"));
    }

    private static Recovery recovery(boolean keepsState, long inputFrom) {
        return keepsState ? Recovery.KeepState.parse("in-0=" + inputFrom) : Recovery.GO_BACK;
    }

    /// It has reached the checkpoints by then.
    private void loseAndAccept(String value, boolean keepsState) {
        long end = scene.source.end();
        send(value, 60);
        scene.world.brokers().goBack(scene.source, end);
        scene.pass(10);
        scene.acceptLosses(recovery(keepsState, end));
    }

    private void send(String value, int seconds) {
        scene.send("key", value);
        scene.pass(seconds);
    }

    private void restartAfter(Runnable... harms) {
        scene.cluster.nodes().forEach(Node::kill);
        scene.cluster.workers().forEach(worker -> worker.drive().wipe());
        for (Runnable harm : harms) {
            harm.run();
        }
        scene.cluster.nodes().forEach(Node::start);
        scene.pass(20);
    }
}
