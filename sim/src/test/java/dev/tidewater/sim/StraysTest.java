package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored.Payload;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Events in other lanes than their keys' homes, in a source that takes any partitioner.
class StraysTest {
    @Test
    void eventsKeepTheirTimesAndOrderFromANewJobsFirstRecord() {
        try (TimedRun run = new TimedRun(Formats.NEWEST)) {
            // No misplaced record lies in lane 0, so nothing there shows that others belong to it.
            run.sendWithNoWorkers(20, (home, round) -> round % 2 == 0 ? home : 1);
            run.assertAll();
        }
    }

    @Test
    void andThroughAnOutage() {
        try (TimedRun run = new TimedRun(Formats.NEWEST)) {
            run.send(10, TimedRun::inTurn);
            run.sendWithNoWorkers(20, TimedRun::inTurn);
            run.assertAll();
        }
    }

    @Test
    void andIfASourceGetsAnotherPartitionerDuringOne() {
        try (TimedRun run = new TimedRun(Formats.NEWEST)) {
            run.send(13, (home, _) -> home);
            // Every lane has a misplaced record in the next round, and stops its time there.
            run.sendWithNoWorkers(20, TimedRun::inTurn);
            run.assertAll();
        }
    }

    @Test
    void anOlderJobKeepsThemOnceItHasTheNewRules() {
        try (TimedRun run = new TimedRun(Formats.THIRD)) {
            run.send(20, (home, _) -> home);
            run.send(2, TimedRun::inTurn);
            run.sendWithNoWorkers(20, TimedRun::inTurn);
            run.assertAll();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {Formats.THIRD, Formats.FOURTH})
    void alsoIfNoWorkerRunsWhenThoseBegin(int format) {
        try (TimedRun run = new TimedRun(format)) {
            long fromMs = run.awaitNewRules();
            run.cluster.workers().forEach(WorkerNode::kill);
            run.passUntil(fromMs);
            run.sendWithNoWorkers(20, (home, round) -> round % 2 == 0 ? home : 1);
            run.assertAll();
        }
    }

    @Test
    void aCopyFromJustBeforeThoseDoesNotCountEarlierThanItsRecord() {
        try (TimedRun run = new TimedRun(Formats.THIRD)) {
            long fromMs = run.awaitNewRules();
            run.cluster.workers().forEach(WorkerNode::kill);
            run.passUntil(fromMs - 2);
            run.sendOne(0, "0");
            run.passUntil(fromMs + 1_000);
            run.cluster.workers().forEach(WorkerNode::start);
            run.world.scheduler().runFor(10 * SECOND);

            assertThat(run.world.brokers().partitions("seen").stream()
                            .flatMap(partition -> partition.records().stream()))
                    .extracting(record -> OutputPosition.read(
                                    Slice.of(record.payload().headers().get(OutputPosition.HEADER)))
                            .timeMs())
                    .containsExactly(fromMs - 1);
        }
    }

    @Test
    void andIfItsLastMisplacedRecordCameUnderTheOldOnes() {
        try (TimedRun run = new TimedRun(Formats.THIRD)) {
            run.sendOne(0, "0");
            run.passUntil(run.awaitNewRules() + 10_000);
            run.send(10, (home, _) -> home);
            run.sendOne(0, "10");
            run.world.scheduler().runFor(MS);
            run.sendOne(1, "11");
            run.world.scheduler().runFor(10 * SECOND);

            assertThat(run.read("seen", "k0")).hasSize(13).endsWith("10", "11");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void oneSizeLimitHoldsInEveryLane(int earlierRounds) {
        try (TimedRun run = new TimedRun(Formats.NEWEST)) {
            run.send(earlierRounds, (home, _) -> home);
            long[] offsets = IntStream.range(0, 2)
                    .mapToLong(lane ->
                            run.world.input(new LaneId(0, lane)).records().size() + 1)
                    .toArray();
            byte[] key = "k0".getBytes(UTF_8);
            for (int size : List.of(1_010_000, (4 << 20) + 1)) {
                // Lane 1 is the key's home.
                for (int lane : List.of(0, 1)) {
                    run.world
                            .input(new LaneId(0, lane))
                            .produce(new Payload(
                                    key, "0".repeat(size - key.length).getBytes(UTF_8), Map.of()));
                }
            }
            run.world.scheduler().runFor(10 * SECOND);

            assertThat(run.read("seen", "k0").stream().skip(earlierRounds))
                    .extracting(String::length)
                    .containsExactly(1_009_998, 1_009_998);
            assertThat(run.reasons())
                    .hasSize(2)
                    .allMatch(reason -> reason.matches(
                            "the record has more than 4194304 bytes .*see offset (%d of in-0|%d of in-1).*"
                                    .formatted(offsets[0], offsets[1])));
        }
    }

    @Test
    void andIfOneLaneHadMisplacedRecordsBeforeAnOutage() {
        try (TimedRun run = new TimedRun(Formats.NEWEST)) {
            run.send(10, (home, _) -> home);
            // In this round nothing in their home lane overtakes them.
            run.send(1, (home, _) -> home == 0 ? 1 : home);
            run.sendWithNoWorkers(20, (home, round) -> round % 2 == 0 ? home : 1);
            run.assertAll();
        }
    }

    @Test
    void misplacedRecordsThatFollowManyGoodOnesKeepTheirTimesToo() {
        try (TimedRun run = new TimedRun(Formats.NEWEST)) {
            run.send(10, (home, _) -> home);
            run.sendWithNoWorkers(20, (home, round) -> round % 2 == 0 ? home : 1);
            run.assertWindows();
        }
    }

    @Test
    void andTheirOrderOnASoundCluster() {
        try (TimedRun run = new TimedRun(Formats.NEWEST)) {
            run.send(10, (home, _) -> home);
            // Lane 1 is the key's home.
            run.sendOne(0, "10");
            run.world.scheduler().runFor(MS);
            run.sendOne(1, "11");
            run.world.scheduler().runFor(10 * SECOND);

            assertThat(run.read("seen", "k0")).hasSize(12).as("the order of k0").endsWith("10", "11");
        }
    }

    @Test
    void aLookupWaitsForTheEventsThatALaneHoldsBack() {
        try (Scene scene = new Scene(Setup.standard(2, 1), 2)) {
            scene.pass(5);
            byte[] key = "k0".getBytes(UTF_8);
            int home = scene.world.layout().stage(0).laneOf(KeyHash.of(key, 0, key.length));
            scene.world.input(new LaneId(0, 1 - home)).produce(new Payload(key, key, Map.of()));
            scene.pass(5);

            scene.world.input(new LaneId(0, home)).produce(new Payload(key, key, Map.of()));
            var answer = scene.leader().lookup(0, key);
            scene.await(answer::isDone);

            assertThat(answer.join().values()).containsValue(TextNode.valueOf("2"));
        }
    }

    @Test
    void badRecordsBetweenEventsThatWaitAreNotRejectsInARow() {
        try (TimedRun run = heldBack()) {
            for (int round = 0; round < 30; round++) {
                run.sendOne(1, "0");
                run.world.input(new LaneId(0, 1)).produce(new Payload(null, new byte[1], Map.of()));
            }
            run.world.scheduler().runFor(2 * SECOND);
            assertThat(run.reasons()).hasSize(30);
            assertThat(run.cluster.leader().status().problems()).noneMatch(problem -> problem.contains("all rejected"));
        }
    }

    @Test
    void eventsThatALaneHoldsBackCountAsLag() {
        try (TimedRun run = heldBack()) {
            assertThat(run.cluster.leader().latency().getLast().lagMs())
                    .as("the lag of held events")
                    .isGreaterThan(5_000);
            assertThat(run.cluster.leader().status().problems())
                    .anyMatch(problem -> problem.startsWith("in has waited"));
        }
    }

    @Test
    void aLaterStageThatIsFarBehindShowsNoValues() {
        try (TimedRun run = heldBack()) {
            var answer = run.cluster.leader().lookup(1, "k0".getBytes(UTF_8));
            run.world.scheduler().runFor(5 * SECOND);

            assertThat(answer.resultNow().values())
                    .as("the values of a stage that lacks saved input")
                    .isNull();
        }
    }

    /// A transaction stays open in one lane, so ten seconds of the other lanes' events wait for it.
    private static TimedRun heldBack() {
        TimedRun run = new TimedRun(Formats.NEWEST);
        run.send(10, TimedRun::inTurn);
        SimPartition held = run.world.input(new LaneId(0, 0));
        held.holdAt(held.end());
        run.send(10, (home, _) -> home);
        assertThat(run.read("seen", "k0")).hasSizeLessThan(12);
        return run;
    }
}
