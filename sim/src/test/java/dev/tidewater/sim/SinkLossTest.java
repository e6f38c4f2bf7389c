package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.Loss;
import dev.tidewater.core.model.Formats;
import dev.tidewater.sim.cluster.Janitor;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A sink loses records that are old, in its middle, or just before later ones.
class SinkLossTest {
    private static final int BEYOND_ALL_POINTS = 1_500;

    private final Scene scene = new Scene(Setup.standard(1, 1).withStandbys(0).withInputRetention(86_400_000));

    @BeforeEach
    void countOneEvent() {
        Janitor.employ(scene.cluster, _ -> {}, 0);
        scene.pass(15);
        send("a");
    }

    @AfterEach
    void close() {
        scene.close();
    }

    @Test
    void outputThatIsSentAgainKeepsItsKeysOrder() {
        long from = scene.sink.end();
        send("b");
        AcceptedLossTest.loseJustBefore(scene, scene.sink, from, "c");
        scene.acceptLosses();
        assertThat(scene.standing()).containsExactly("a 1", "b 2", "c 3");
    }

    @Test
    void anAbandonedAnswerNeverStandsAgain() {
        long end = scene.source.end();
        send("lost");
        scene.world.brokers().goBack(scene.source, end);
        scene.pass(10);
        scene.acceptLosses();
        long replacement = scene.sink.end();
        send("b");
        scene.pass(BEYOND_ALL_POINTS);
        scene.world.brokers().goBack(scene.sink, replacement);
        scene.pass(10);
        scene.acceptLosses();
        assertThat(scene.standing()).containsExactly("a 1");
    }

    @Test
    @KnownBug(id = "doubt-1", failsWith = "lost 3")
    void norDoesItIfTheLeaderHadNotReadItsReplacement() {
        long end = scene.source.end();
        scene.send("key", "right");
        send("lost");
        scene.world.brokers().goBack(scene.source, end + 1);
        scene.pass(10);
        scene.acceptLosses();
        long replacement = scene.sink.end();
        send("b");
        scene.pass(30);
        restart(() -> {
            scene.world
                    .logbook()
                    .putBack(scene.world.logbook().entries().stream()
                            .filter(entry -> !(entry instanceof Logbook.Replaced))
                            .toList());
            scene.world.brokers().goBack(scene.sink, replacement);
        });
        scene.acceptLosses(new Recovery.KeepState(Map.of()));
        assertThat(scene.standing()).containsExactly("a 1", "right 2");
    }

    @Test
    void aHoleInTheMiddleOfASinkIsReported() {
        long from = scene.sink.end();
        send("b");
        long to = scene.sink.end();
        send("c");
        restart(() -> scene.sink.loseBetween(from, to));
        assertThat(scene.problems())
                .as("the hole is reported")
                .anyMatch(each -> each.startsWith("out-0 has lost records"));
        scene.acceptLosses();
        restart(() -> {});
        assertThat(scene.problems()).isEmpty();
        assertThat(scene.standing()).containsExactly("a 1", "b 2", "c 3");
    }

    @Test
    void aSmallHoleInALongSinkIsReportedWhileTheJobRuns() {
        IntStream.range(0, 11_000).forEach(_ -> scene.send("key", "more"));
        scene.pass(10);
        scene.sink.loseBetween(7_000, 7_001);
        scene.pass(70);
        assertThat(scene.problems()).anyMatch(each -> each.startsWith("out-0 has lost records"));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 100})
    void oneAcceptanceFillsAllHoles(int holes) {
        List<Long> lost = new ArrayList<>();
        for (int i = 0; i < holes; i++) {
            lost.add(scene.sink.end());
            IntStream.range(0, 6_000 / holes).forEach(key -> scene.send("key" + key, "more"));
            scene.pass(3);
        }
        List<String> sent = scene.output();
        scene.sink.loseBetween(lost.getLast(), lost.removeLast() + 1);
        scene.pass(70);
        lost.forEach(offset -> scene.sink.loseBetween(offset, offset + 1));
        scene.acceptLosses();
        assertThat(scene.problems()).isEmpty();
        restart(() -> {});
        assertThat(scene.problems()).isEmpty();
        assertThat(scene.standing()).containsExactlyInAnyOrderElementsOf(sent);
    }

    @Test
    void aHoleOverTheOffsetOfAnAcceptedLossIsReported() {
        long from = scene.sink.end();
        send("b");
        scene.world.brokers().goBack(scene.sink, from);
        scene.pass(10);
        scene.acceptLosses();
        long to = scene.sink.end();
        send("c");
        restart(() -> scene.sink.loseBetween(from, to));
        assertThat(scene.problems()).anyMatch(each -> each.startsWith("out-0 has lost records"));
        scene.acceptLosses();
        assertThat(scene.standing()).containsExactly("a 1", "b 2", "c 3");
    }

    @Test
    void anUpgradedJobPassesItsOldHolesAndReportsLaterOnes() {
        try (Scene old = Scene.bridged(Setup.standard(1, 1), Formats.FIFTH)) {
            old.pass(15);
            IntStream.range(0, 10).forEach(_ -> old.send("key", "old"));
            old.pass(30);
            long from = old.sink.records().getFirst().offset();
            old.cluster.nodes().forEach(Node::kill);
            forgetPatrol(old);
            old.sink.loseBetween(from + 1, from + 2);
            old.sink.loseBetween(from + 5, from + 6);
            old.cluster.nodes().forEach(Node::start);
            old.pass(70);
            assertThat(old.problems()).isEmpty();

            old.sink.loseBetween(from + 3, from + 4);
            old.pass(70);
            assertThat(old.leader().losses()).extracting(Loss::offset).containsExactly(from + 3);
        }
    }

    /// Release 0.5.0 has no patrol, and leaves none of its entries.
    private static void forgetPatrol(Scene old) {
        old.world
                .logbook()
                .putBack(old.world.logbook().entries().stream()
                        .filter(entry -> !(entry instanceof Logbook.Gaps))
                        .toList());
    }

    /// The hole comes after the upgrade, ahead of the patrol's first pass.
    @Test
    @KnownBug(id = "salvage-2", failsWith = "the new hole in inherited output")
    void itAlsoReportsOneThatComesBeforeTheLeaderHasReadThatFar() {
        try (Scene old = Scene.bridged(Setup.standard(1, 1), Formats.FIFTH)) {
            old.cluster.holdFormat();
            old.pass(15);
            IntStream.range(0, 11_000).forEach(_ -> old.send("key", "old"));
            old.pass(30);
            old.cluster.nodes().forEach(Node::kill);
            forgetPatrol(old);
            old.cluster.releaseFormat();
            old.cluster.nodes().forEach(Node::start);
            old.await(() -> old.world.logbook().entries().stream().anyMatch(Logbook.Gaps.class::isInstance));

            old.sink.loseBetween(10_000, 10_001);
            old.pass(140);

            assertThat(old.leader().losses())
                    .as("the new hole in inherited output")
                    .extracting(Loss::offset)
                    .containsExactly(10_000L);
        }
    }

    @Test
    void aNewHoleAmongAFewAcceptedOnesIsReported() {
        assertThat(problemsAfterANewHoleAmong(30)).anyMatch(each -> each.startsWith("out-0 has lost records"));
    }

    @Test
    @KnownBug(id = "salvage-1", failsWith = "the new hole among accepted ones")
    void soIsOneAmongMany() {
        assertThat(problemsAfterANewHoleAmong(40))
                .as("the new hole among accepted ones")
                .anyMatch(each -> each.startsWith("out-0 has lost records"));
    }

    private List<String> problemsAfterANewHoleAmong(int accepted) {
        long from = scene.sink.end();
        IntStream.range(0, 200).forEach(key -> scene.send("key" + key, "more"));
        scene.pass(10);
        restart(() -> IntStream.range(0, accepted)
                .forEach(hole -> scene.sink.loseBetween(from + 4L * hole, from + 4L * hole + 1)));
        scene.acceptLosses();
        scene.pass(70);
        assertThat(scene.problems()).isEmpty();
        scene.sink.loseBetween(from + 42, from + 43);
        scene.pass(140);
        return scene.problems();
    }

    @Test
    void theFirstPassUncoversAnOffsetWhoseLossAnEarlierReleaseAccepted() {
        try (Scene old = Scene.bridged(Setup.standard(1, 1), Formats.FIFTH)) {
            old.cluster.holdFormat();
            old.pass(15);
            old.send("key", "a");
            old.pass(10);
            long from = old.sink.end();
            old.send("key", "b");
            old.pass(10);
            old.world.brokers().goBack(old.sink, from);
            old.pass(10);
            old.acceptLosses();
            long to = old.sink.end();
            old.send("key", "c");
            old.pass(10);
            old.cluster.nodes().forEach(Node::kill);
            old.forgetAcceptedRanges();
            forgetPatrol(old);
            old.cluster.releaseFormat();
            old.cluster.nodes().forEach(Node::start);
            old.pass(140);
            assertThat(old.problems()).isEmpty();
            old.sink.loseBetween(from, to);
            old.pass(140);
            assertThat(old.problems()).anyMatch(each -> each.startsWith("out-0 has lost records"));
        }
    }

    @Test
    @KnownBug(id = "K2-9", failsWith = "[\"a 1\", \"b 2\", \"b 2\"]")
    void aKilledJobRepeatsNothingThoughItsLastOutputWasDeleted() {
        scene.send("key", "b");
        scene.await(() -> scene.output().size() == 2);
        restart(scene::expireSinks);
        scene.acceptLosses();
        assertThat(scene.output()).containsExactly("a 1", "b 2");
    }

    private void send(String value) {
        scene.send("key", value);
        scene.pass(10);
    }

    private void restart(Runnable meanwhile) {
        scene.cluster.nodes().forEach(Node::kill);
        scene.pass(1);
        meanwhile.run();
        scene.cluster.nodes().forEach(Node::start);
        scene.pass(30);
    }
}
