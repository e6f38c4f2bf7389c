package dev.tidewater.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.model.KeyHash;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.log.Cleaner;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.world.Scheduler;
import dev.tidewater.testing.KnownBug;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/// A job goes back after some bridged records have been removed, and their copies count all the same. It has two lanes,
/// and a later stage counts the records of both.
class SalvageTest {
    private final Scene scene = Scene.bridgedAndRekeyed(Setup.standard(2, 1).withCheckpointInterval(3_600_000));

    private final long firstEnd;

    SalvageTest() {
        scene.pass(31); // That is just after a seal.
        firstEnd = copies(0).end();
    }

    @AfterEach
    void close() {
        scene.close();
    }

    @Test
    void compactedRecordsCountInAWholeLaneAndInOneThatHasLostOthers() {
        send(0, 2);
        long end = copies(0).end();
        send(1, 3);
        send(0, 1);
        scene.pass(5);
        scene.world.brokers().goBack(copies(0), end);
        send(0, 1);
        Cleaner.compact(scene.source);
        assertThat(countAfterAcceptance())
                .as("all but the one that has neither copy nor original")
                .isEqualTo(6);
    }

    @Test
    void soDoExpiredOnesAlsoAfterASecondLoss() {
        send(1, 5);
        scene.pass(5);
        scene.source.trim(scene.source.end());
        loseFrontiers();
        assertThat(countAfterAcceptance()).isEqualTo(5);
        loseFrontiers();
        assertThat(countAfterAcceptance()).isEqualTo(6);
    }

    @Test
    void soDoMoreThanItHoldsAtOnce() {
        for (int i = 0; i < 60; i++) {
            scene.send(keyOf(1), "x".repeat(500_000));
        }
        scene.pass(20);
        Cleaner.compact(scene.source);
        loseFrontiers();
        assertThat(countAfterAcceptance()).isEqualTo(60);
    }

    @Test
    void aPartitionThatHasGoneBackKeepsItsSurvivorsAndNoOthers() {
        send(0, 3);
        long end = scene.source.end();
        send(0, 4);
        scene.pass(5);
        scene.world.brokers().goBack(scene.source, end);
        scene.pass(10);
        send(1, 5);
        Cleaner.compact(scene.source);
        assertThat(countAfterAcceptance())
                .as("the first three, and the last of the new ones")
                .isEqualTo(4);
    }

    @Test
    @KnownBug(id = "leads-1", failsWith = "expected: 4")
    void alsoIfNoSurvivorFollowsThem() {
        send(0, 3);
        long end = scene.source.end();
        send(1, 1);
        scene.pass(5);
        scene.world.brokers().goBack(scene.source, end);
        scene.pass(10);
        send(0, 1);
        Cleaner.compact(scene.source);
        assertThat(countAfterAcceptance()).isEqualTo(4);
    }

    private SimPartition copies(int lane) {
        return scene.world.input(new LaneId(0, lane));
    }

    /// That breaks every restore point since the first record.
    private void loseFrontiers() {
        scene.pass(5);
        scene.world.brokers().goBack(copies(0), firstEnd);
    }

    private String keyOf(int lane) {
        return IntStream.range(0, 10)
                .mapToObj(Integer::toString)
                .filter(key -> scene.world.layout().stage(0).laneOf(KeyHash.of(key.getBytes(UTF_8), 0, 1)) == lane)
                .findFirst()
                .orElseThrow();
    }

    private void send(int lane, int records) {
        IntStream.range(0, records).forEach(_ -> scene.send(keyOf(lane), "at" + scene.source.end()));
        scene.world.scheduler().runFor(100 * Scheduler.MS);
    }

    /// It asks with one more record, which it leaves out.
    private int countAfterAcceptance() {
        scene.pass(10);
        scene.acceptLosses();
        scene.send(keyOf(0), "probe");
        scene.pass(20);
        assertThat(scene.output().getLast()).startsWith("probe ");
        return Integer.parseInt(scene.output().getLast().substring("probe ".length())) - 1;
    }
}
