package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.log.Hole;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.log.SimPartition;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// A log loses records and keeps its end, so its later landmarks still hold.
class HoleTest {
    private final Scene scene = new Scene(Setup.standard(1, 1));
    private final LaneLedger lane = scene.watchLedger();

    @BeforeEach
    void countOneEvent() {
        scene.pass(10);
        send("first");
    }

    @AfterEach
    void close() {
        scene.close();
    }

    @Test
    void inputThatNobodyHadReadIsReportedBeforeAnyLaterInputCounts() {
        scene.cluster.nodes().forEach(Node::kill);
        long from = scene.source.end();
        send("lost");
        send("last");
        scene.source.loseBetween(from, from + 1);
        start();

        assertThat(scene.problems()).anyMatch(problem -> problem.startsWith("in-0 has lost records"));
        assertThat(scene.output()).containsExactly("first 1");

        scene.acceptLosses();
        restartAndSend();
        assertThat(scene.output()).containsExactly("first 1", "last 2", "new 3");
    }

    @Test
    void aReplayAcrossAHoleStopsAndThenDropsTheEffectOfTheLostInput() {
        long from = scene.source.end();
        scene.send("key", "lost");
        scene.send("key", "last");
        scene.await(() -> scene.output().size() == 3);
        scene.cluster.workers().forEach(Node::kill);
        scene.pass(10); // The leader seals what is about to be lost.
        scene.cluster.nodes().forEach(Node::kill);
        assertThat(lane.status(0).current().offset()).as("the checkpoint").isLessThanOrEqualTo(from);
        scene.source.loseBetween(from, from + 1);
        start();

        assertThat(scene.problems()).anyMatch(problem -> problem.startsWith("in-0 has lost records"));

        scene.acceptLosses();
        restartAndSend();
        assertThat(scene.output()).containsExactly("first 1", "lost 2", "last 3", "last 2", "new 3");
    }

    @Test
    void aHoleInTheInputOverTheOffsetOfAnAcceptedLossIsReported() {
        assertThat(problemsAfterAHoleAt(acceptLostTail()))
                .anyMatch(problem -> problem.startsWith("in-0 has lost records"));
    }

    @Test
    void soItIsIfAnEarlierReleaseAcceptedThatLoss() {
        long accepted = acceptLostTail();
        scene.cluster.nodes().forEach(Node::kill);
        scene.forgetAcceptedRanges();
        start();

        assertThat(problemsAfterAHoleAt(accepted))
                .as("the hole over an old acceptance")
                .anyMatch(problem -> problem.startsWith("in-0 has lost records"));
    }

    @Test
    void aHoleThatAnEarlierReleaseAcceptedIsNoNews() {
        acceptHoleAsAnEarlierRelease();
        restartAndSend();
        assertThat(scene.output()).containsExactly("first 1", "last 2", "new 3");
    }

    /// That release did not record its ends, so the leader has to find them.
    @Test
    void unlessItGrows() {
        long from = acceptHoleAsAnEarlierRelease();
        scene.cluster.nodes().forEach(Node::kill);
        Hole grown = new Hole(scene.source.name(), from, from + 2);

        assertThat(grown.isAmong(new Logbook(scene.world.logbook().entries()).givenUp()))
                .as("the hole that has grown counts as accepted")
                .isFalse();
    }

    /// Returns its one offset.
    private long acceptHoleAsAnEarlierRelease() {
        scene.cluster.nodes().forEach(Node::kill);
        long from = scene.source.end();
        send("lost");
        send("last");
        scene.source.loseBetween(from, from + 1);
        start();
        scene.acceptLosses();
        scene.cluster.nodes().forEach(Node::kill);
        scene.forgetAcceptedRanges();
        start();
        assertThat(new Hole(scene.source.name(), from, from + 1)
                        .isAmong(new Logbook(scene.world.logbook().entries()).givenUp()))
                .isTrue();
        return from;
    }

    /// Returns the offset that the acceptance names.
    private long acceptLostTail() {
        long end = scene.source.end();
        IntStream.range(0, 500).forEach(_ -> scene.send("key", "lost"));
        scene.pass(4);
        scene.world.brokers().goBack(scene.source, end);
        scene.pass(10);
        scene.acceptLosses();
        return scene.leader().losses().getFirst().offset();
    }

    private List<String> problemsAfterAHoleAt(long offset) {
        scene.cluster.nodes().forEach(Node::kill);
        assertThat(scene.source.end()).isLessThan(offset);
        IntStream.range(0, 1_000).forEach(_ -> scene.send("key", "new"));
        scene.pass(4);
        scene.source.loseBetween(offset, offset + 1);
        start();
        return scene.problems();
    }

    @Test
    void outputInAHoleAtTheEndOfASinkIsSentAgain() {
        long from = scene.sink.end();
        send("lost");
        scene.cluster.nodes().forEach(Node::kill);
        scene.sink.loseBetween(from, scene.sink.end());
        start();

        assertThat(scene.problems()).anyMatch(problem -> problem.startsWith("out-0 has lost records"));

        scene.acceptLosses();
        restartAndSend();
        assertThat(scene.output()).containsExactly("first 1", "lost 2", "new 3");
    }

    @Test
    void aHoleInALedgerIsReportedOnceAndChangesNoResult() {
        SimPartition ledger =
                scene.world.brokers().partition(scene.world.layout().ledger(new LaneId(0, 0)));
        long from = ledger.end();
        send("second");
        long to = ledger.end();
        send("third");
        scene.cluster.nodes().forEach(Node::kill);
        ledger.loseBetween(from, to);
        start();

        assertThat(scene.problems()).anyMatch(problem -> problem.startsWith(ledger.name() + " has lost records"));

        scene.acceptLosses();
        restartAndSend();
        assertThat(scene.output()).containsExactly("first 1", "second 2", "third 3", "new 4");
    }

    /// Every node meets the hole again.
    private void restartAndSend() {
        scene.cluster.nodes().forEach(Node::kill);
        start();
        send("new");
        assertThat(scene.problems()).isEmpty();
    }

    private void start() {
        scene.cluster.nodes().forEach(Node::start);
        scene.pass(30);
    }

    private void send(String value) {
        scene.send("key", value);
        scene.pass(4);
    }
}
