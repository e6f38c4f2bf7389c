package dev.tidewater.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Sizes;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Resizer;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.fault.Archivist;
import dev.tidewater.sim.log.Cleaner;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.world.Scheduler;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
        assertThatThrownBy(scene::acceptLosses).hasMessageContaining("offsets 3 to 6 of in-0");
        assertThat(countAfter(new Recovery.GoBack(Set.of(), Map.of("in", 0L))))
                .as("the first three, and the last of the new ones")
                .isEqualTo(4);
    }

    @Test
    void nobodyIsAskedIfTheRecordsOnBothSidesOfTheLossAreLeft() {
        send(0, 3);
        long end = scene.source.end();
        send(0, 4);
        scene.pass(5);
        scene.world.brokers().goBack(scene.source, end);
        scene.pass(10);
        scene.send("once", "new");
        send(1, 5);
        Cleaner.compact(scene.source);
        assertThat(countAfterAcceptance())
                .as("the first three, and two new ones")
                .isEqualTo(5);
    }

    @Test
    void theCopiesOfLostRecordsStayOutAfterALaterRollback() {
        send(1, 3);
        scene.pass(5);
        scene.world.brokers().goBack(scene.source, 0);
        assertThat(countAfterAcceptance()).isZero();
        send(0, 3);
        scene.pass(5);
        Cleaner.compact(scene.source);
        loseFrontiers();
        assertThat(countAfterAcceptance()).as("the one new record that is left").isEqualTo(1);
    }

    /// Both cases leave the same records in the topic and in the lanes.
    @ParameterizedTest
    @CsvSource({"3, 1, 4", "0, 4, 1"})
    void theOperatorIsAskedIfNoSurvivorFollowsThem(long end, int newRecords, int count) {
        send(0, 3);
        send(1, 1);
        scene.pass(5);
        scene.world.brokers().goBack(scene.source, end);
        scene.pass(10);
        send(0, newRecords);
        Cleaner.compact(scene.source);
        assertThatThrownBy(scene::acceptLosses)
                .hasMessageContainingAll("offsets 0 to 2 of in-0", "--input-from in-0=OFFSET");
        assertThat(countAfter(new Recovery.GoBack(Set.of(), Map.of("in-0", end))))
                .isEqualTo(count);
    }

    @Test
    void thoseInTheLanesOfAnUndoneResizeCountToo() {
        try (Scene small = Scene.bridged(Setup.standard(2, 1).withRealState().withStandbys(0))) {
            small.pass(25);
            SimPartition home = small.world.input(new LaneId(0, 0));
            long end = home.end();
            Resizer resizer = new Resizer(small.cluster, _ -> {});
            var _ = small.leader().resizes().begin(new Sizes(2, 8, 1, 1));
            small.await(() -> {
                Archivist.doChores(small.cluster);
                return resizer.result().isPresent();
            });
            Cluster successor = resizer.result().orElseThrow();
            IntStream.range(0, 3).forEach(_ -> small.send(keyOf(1), "compacted"));
            small.pass(20);
            Cleaner.compact(small.source);
            small.world.brokers().goBack(home, end);
            small.pass(10);
            small.await(requireNonNull(successor.leader()).acceptLosses(Recovery.GO_BACK)::isDone);
            small.pass(12);
            small.acceptLosses();
            small.send(keyOf(1), "probe");
            small.pass(10);
            successor.nodes().forEach(Node::kill);
            assertThat(small.world.brokers().partitions("out").stream().flatMap(sink -> sink.records().stream()))
                    .map(record -> new String(requireNonNull(record.payload().value()), UTF_8))
                    .contains("probe 4");
        }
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

    private int countAfterAcceptance() {
        return countAfter(Recovery.GO_BACK);
    }

    /// It asks with one more record, which it leaves out.
    private int countAfter(Recovery recovery) {
        scene.pass(10);
        scene.acceptLosses(recovery);
        scene.send(keyOf(0), "probe");
        scene.pass(20);
        assertThat(scene.output().getLast()).startsWith("probe ");
        return Integer.parseInt(scene.output().getLast().substring("probe ".length())) - 1;
    }
}
