package dev.tidewater.core.coordinator;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.lanes.LongReplay;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.coordinator.runtime.CoordinatorSettings;
import dev.tidewater.core.coordinator.view.PlanView;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.ledger.History;
import dev.tidewater.core.ledger.LedgerRecord.Assign;
import dev.tidewater.core.ledger.LedgerRecord.Evicted;
import dev.tidewater.core.ledger.LedgerRecord.Follow;
import dev.tidewater.core.ledger.LedgerRecord.Unfollow;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.message.CoordinatorMessage.Roles;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Site;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.DamagedFile;
import dev.tidewater.core.state.StoreFindings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StandbysTest {
    private static final int BINS = 248;

    private static Rig covered(int workers) {
        Rig rig = Rig.running(workers, 1);
        rig.run(5_000);
        assertThat(uncovered(rig)).isZero();
        return rig;
    }

    private static int uncovered(Rig rig) {
        return rig.leader().status().binsWithoutStandby();
    }

    private static List<Integer> followed(Rig rig) {
        return rig.leader().status().workers().stream()
                .map(StatusView.WorkerView::followedBins)
                .toList();
    }

    @Test
    void aLostWorkersBinsGoToTheirStandbysInEqualPartsAndGetNewOnes() {
        Rig rig = covered(4);
        int follows = rig.records(Follow.class).size();
        rig.kill("w0");
        rig.run(800);

        assertThat(rig.leader().status().running()).isTrue();
        assertThat(rig.bins()).containsExactlyInAnyOrder(0, 82, 83, 83);
        assertThat(rig.records(Follow.class)).hasSize(follows);
        assertThat(uncovered(rig)).isBetween(120, 128);

        rig.run(8_000);
        assertThat(uncovered(rig)).isZero();
    }

    @Test
    void aSilenceIsBorneForLessOnlyWhileEveryBinHasAWarmStandby() {
        Rig rig = covered(4);
        rig.writer("w0").running = false;
        rig.run(1_150);
        assertThat(rig.worker("w0").bins()).isZero();

        rig.writer("w1").running = false;
        rig.run(1_150);
        assertThat(rig.worker("w1").bins()).isPositive();
    }

    @Test
    void aLeaderThatHearsOnlyOneWorkerHurriesNoEviction() {
        Rig rig = covered(4);
        List.of("w0", "w1", "w2").forEach(worker -> rig.writer(worker).running = false);
        rig.run(2_000);
        assertThat(rig.records(Evicted.class)).isEmpty();
    }

    @Test
    void aNewLeaderKeepsTheStandbysAndEvictsNobody() {
        Rig rig = covered(4);
        rig.coordinators.clear();
        rig.startCoordinator("c0");
        rig.run(10_000);

        assertThat(uncovered(rig)).isZero();
        assertThat(rig.records(Unfollow.class)).isEmpty();
        assertThat(rig.records(Evicted.class)).isEmpty();
    }

    @Test
    void afterAHandoffToItsStandbyABinsOldOwnerStandsByWithNothingToCopy() {
        Rig rig = covered(2);
        int follows = rig.records(Follow.class).size();
        rig.await(rig.leader().move(0, BinSet.range(0, 30), "w1", Tenure.AT_ONCE, Start.NOW));
        rig.run(3_000);

        assertThat(rig.bins()).containsExactly(94, 154);
        assertThat(followed(rig)).containsExactly(154, 94);
        assertThat(rig.records(Follow.class)).hasSize(follows);
    }

    /// A bin's events wait some 50 ms at its handoff. With a fifth of all bins in one second, that is 1% of them.
    @Test
    void aDrainToStandbysBeginsWithAFewBinsASecondAndSpeedsUpWhileNothingSuffers() {
        Rig rig = underLoad();
        int before = rig.worker("w0").bins();
        PlanView plan = rig.await(rig.leader().drain("w0"));
        assertThat(plan.expectedMs()).isBetween(3_000L, 5_000L);

        rig.run(1_000);
        assertThat(before - rig.worker("w0").bins()).isBetween(1, BINS / 15);
        rig.run(4_000);
        assertThat(rig.worker("w0").bins()).isZero();
    }

    @Test
    void aDrainedWorkerStandsByUntilItsLastHandoffAndOnlyThenIsAnythingCopied() {
        Rig rig = underLoad();
        int follows = rig.records(Follow.class).size();
        rig.await(rig.leader().drain("w0"));

        for (int turn = 0; turn < 100 && rig.worker("w0").bins() > 0; turn++) {
            assertThat(rig.records(Unfollow.class)).isEmpty();
            assertThat(rig.records(Follow.class)).hasSize(follows);
            rig.run(100);
        }
        rig.run(10_000);

        assertThat(rig.worker("w0").bins()).isZero();
        assertThat(rig.worker("w0").followedBins()).isZero();
        assertThat(uncovered(rig)).isZero();
    }

    @Test
    void aDrainedWorkerThatLagsGivesUpItsStandbysAtOnce() {
        Rig rig = underLoad();
        rig.writer("w0").lagMs = 5_000;
        rig.run(2_000);
        rig.writer("w0").releases = false;
        rig.await(rig.leader().drain("w0"));
        rig.run(1_000);

        assertThat(rig.worker("w0").bins()).isPositive();
        assertThat(rig.worker("w0").followedBins()).isZero();
    }

    @Test
    void binsKeepTheirStandbysInADrainAndItEndsAlthoughTheDrainedWorkerTakesSomeOver() {
        Rig rig = underLoad();
        rig.await(rig.leader().drain("w0"));
        rig.run(1_500);
        assertThat(rig.worker("w0").bins()).isPositive();
        assertThat(uncovered(rig))
                .as("those that changed hands since the last heartbeat")
                .isLessThan(BINS / 15);

        rig.kill("w1");
        rig.run(30_000);

        assertThat(rig.worker("w0").bins()).isZero();
        assertThat(rig.worker("w0").followedBins()).isZero();
        assertThat(uncovered(rig)).isZero();
    }

    @Test
    void itKeepsToAFewBinsASecondWhileMoreWouldRaiseLatency() {
        Rig rig = underLoad();
        rig.run(5_000);
        rig.await(rig.leader().drain("w0"));

        for (int second = 0, handed = BINS; second < 12; second++) {
            long p99Us = handed > BINS / 40 ? 50_000 : 10_000;
            rig.writers.values().forEach(writer -> writer.p99Us = p99Us);
            int before = rig.worker("w0").bins();
            rig.run(1_000);
            handed = before - rig.worker("w0").bins();
            assertThat(handed).isLessThanOrEqualTo(BINS / 15);
        }
        assertThat(rig.worker("w0").bins()).isZero();
    }

    @Test
    void aWorkerThatIsStoppingIsEmptiedAtOnce() {
        Rig rig = underLoad();
        rig.writer("w0").leaving = true;
        rig.run(2_000);

        assertThat(rig.worker("w0").bins()).isZero();
    }

    private static Rig underLoad() {
        Rig rig = covered(4);
        rig.writers.values().forEach(writer -> {
            writer.diskBytes = 1L << 40;
            writer.eventsPerSecond = 1_000;
            writer.p99Us = 10_000;
        });
        rig.run(1_000);
        return rig;
    }

    @Test
    void standbysMoveToAnotherRackAndTheOldOnesStayUntilThoseAreWarm() {
        Rig rig = covered(3);
        rig.writers.values().forEach(writer -> writer.site = new Site("a", writer.writer.worker()));
        StubWriter far = rig.startWriter("w3");
        far.site = new Site("b", "w3");
        far.copies = false;
        rig.run(10_000);
        assertThat(rig.worker("w3").followedBins()).isEqualTo(BINS);
        assertThat(uncovered(rig)).isZero();

        far.copies = true;
        rig.run(2_000);
        assertThat(followed(rig)).containsExactly(0, 0, 0, BINS);
    }

    @Test
    void aMoveThatWaitsForItsTimeKeepsNoBinFromItsStandby() {
        Rig rig = covered(3);
        BinSet inEachLane = BinSet.of(rig.leader().owners().stream()
                .filter(span -> span.stage() == 0 && span.worker().equals("w0"))
                .collect(toMap(History.Span::lane, History.Span::bin, Math::min))
                .values()
                .stream()
                .mapToInt(Integer::intValue));
        rig.await(rig.leader().move(0, inEachLane, "w1", rig.clock.wallMs() + 3_600_000, Start.NOW));
        rig.run(2_000);
        rig.kill("w2");
        rig.run(30_000);

        assertThat(uncovered(rig)).isZero();
    }

    /// Three workers share each lane, and only one of all is in the other rack.
    @Test
    void aStandbyFromAnotherLaneThatIsNeededForItsRackCountsAsOneOfTwo() {
        Rig rig = new Rig(
                Fixtures.layout(2, 240, 1),
                CoordinatorSettings.DEFAULT.withExpectedWorkers(6).withStandbys(2));
        rig.startCoordinator("c0");
        for (int each = 0; each < 6; each++) {
            rig.startWriter("w" + each).site = new Site(each == 5 ? "b" : "a", "w" + each);
        }
        rig.run(30_000);

        assertThat(followed(rig).stream().mapToInt(Integer::intValue).sum()).isEqualTo(2 * BINS);
    }

    @Test
    void whereTheOtherRackHasTooFewWorkersTheSecondStandbyIsOnAnotherMachine() {
        Rig rig = new Rig(
                Fixtures.layout(4, 240, 1),
                CoordinatorSettings.DEFAULT.withExpectedWorkers(4).withStandbys(2));
        rig.startCoordinator("c0");
        for (String worker : List.of("w0", "w1", "w2", "w3")) {
            rig.startWriter(worker).site = new Site(worker.equals("w3") ? "b" : "a", worker);
        }
        rig.run(30_000);

        assertThat(followed(rig).stream().mapToInt(Integer::intValue).sum()).isEqualTo(2 * BINS);
        assertThat(rig.worker("w3").followedBins())
                .isEqualTo(BINS - rig.worker("w3").bins());
        int follows = rig.records(Follow.class).size();
        rig.run(30_000);
        assertThat(rig.records(Follow.class)).hasSize(follows);
    }

    @Test
    void aWriterWhoseStandbysLoseGroundKeepsThem() {
        Rig rig = covered(2);
        for (int second = 1; second <= 20; second++) {
            rig.writer("w0").standbyBehindMs = 2_000 + 500L * second;
            rig.run(1_000);
        }
        assertThat(followed(rig)).containsExactly(124, 124);
        assertThat(rig.records(Unfollow.class)).isEmpty();
    }

    @Test
    void standbysLeaveADiskThatHasNoRoomForThem() {
        Rig rig = covered(2);
        rig.writer("w0").diskBytes = 220L << 20;
        rig.writer("w1").diskBytes = 1L << 30;
        rig.run(120_000);

        assertThat(rig.worker("w0").followedBins()).isBetween(1, 41);
        assertThat(rig.worker("w1").followedBins()).isEqualTo(124);
        int unfollows = rig.records(Unfollow.class).size();
        rig.run(120_000);
        assertThat(rig.records(Unfollow.class)).hasSize(unfollows);
    }

    @Test
    void anOwnerIsToldThatItsBinsAreCoveredOnlyWhileTheirStandbyIsWarm() {
        Rig rig = covered(2);
        assertThat(coveredOn(rig, "w0")).isEqualTo(124);

        rig.writer("w1").copies = false;
        rig.run(1_000);
        assertThat(coveredOn(rig, "w0")).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void followersOfBinsThatAreCheckpointedInTurnsComeRightAfterEachTurn(int standbys) {
        Rig rig = new Rig(Fixtures.layout(1, 8_192, 0), CoordinatorSettings.DEFAULT.withStandbys(standbys));
        rig.startCoordinator("c0");
        StubWriter owner = rig.startWriter("w0");
        rig.run(5_000);
        owner.checkpoint(new LaneId(0, 0), BinSet.range(0, 256), 100_000);
        rig.run(5_000);
        owner.checkpoint(new LaneId(0, 0), BinSet.range(256, 8_192), 200_000);
        rig.startWriter("w1");
        rig.run(500);
        if (standbys == 0) {
            rig.await(rig.leader().drain("w0"));
        }
        rig.run(standbys == 0 ? 12_000 : 10_000);
        assertThat(rig.records(Follow.class).stream().map(Follow::bins).reduce(BinSet::union))
                .contains(BinSet.range(256, 8_192));

        owner.checkpoint(new LaneId(0, 0), BinSet.range(0, 256), 400_000);
        rig.run(2_000);
        assertThat(rig.records(Follow.class).getLast().bins()).isEqualTo(BinSet.range(0, 256));
    }

    @Test
    void aStepWhoseCheckpointIsLongAgoHasANewOneTakenAndWaitsForItAWhile() {
        Rig rig = covered(2);
        rig.startWriter("w2");
        rig.writer("w0").mark(1_000_000);
        rig.run(1_000);
        int follows = rig.records(Follow.class).size();
        rig.await(rig.leader().move(0, BinSet.range(0, 30), "w2", Tenure.AT_ONCE, Start.NOW));
        rig.run(5_000);

        assertThat(coveredOn(rig, "w0")).isEqualTo(94);
        assertThat(rig.records(Follow.class)).hasSize(follows);

        rig.run(LongReplay.WAIT_MS);
        assertThat(rig.worker("w2").bins()).isEqualTo(30);
    }

    @Test
    void whileNoCheckpointComesOneDestinationAtATimeReplaysTheLane() {
        Rig rig = covered(2);
        List<StubWriter> added = List.of(rig.startWriter("w2"), rig.startWriter("w3"));
        added.forEach(writer -> writer.copies = false);
        rig.writer("w0").mark(1_000_000);
        rig.run(1_000);
        int follows = rig.records(Follow.class).size();
        rig.await(rig.leader().move(0, BinSet.range(0, 10), "w2", Tenure.AT_ONCE, Start.NOW));
        rig.await(rig.leader().move(0, BinSet.range(10, 30), "w3", Tenure.AT_ONCE, Start.NOW));
        rig.run(LongReplay.LONE_WAIT_MS + 3_000);
        assertThat(rig.records(Follow.class)).hasSize(follows + 1);

        added.forEach(writer -> writer.copies = true);
        rig.run(3_000);
        assertThat(rig.worker("w2").bins() + rig.worker("w3").bins()).isEqualTo(30);
    }

    @Test
    void aNewStandbyWaitsForACheckpointToo() {
        Rig rig = covered(4);
        rig.writers.values().forEach(writer -> writer.mark(1_000_000));
        rig.run(1_000);
        rig.kill("w0");
        rig.run(15_000);
        assertThat(uncovered(rig)).isGreaterThan(100);

        rig.run(LongReplay.WAIT_MS);
        assertThat(uncovered(rig)).isZero();
    }

    @Test
    void noBinIsCoveredWhileItsLaneHasADamagedCheckpoint() {
        Rig rig = covered(2);
        for (LaneId lane : rig.writer("w0").directions.lanes()) {
            List<DamagedFile> damaged = List.of(new DamagedFile(lane, "run", List.of(new CheckpointId(1, 1))));
            rig.leader().needs().store().onSwept(lane, new StoreFindings(damaged, 1, 0, null, null));
        }
        rig.run(1_000);

        assertThat(coveredOn(rig, "w0")).isZero();
        assertThat(uncovered(rig)).isZero();
    }

    private static int coveredOn(Rig rig, String worker) {
        return rig.writer(worker).directions.roles().stream()
                .map(Roles::covered)
                .mapToInt(BinSet::size)
                .sum();
    }

    @Test
    void binsWithNoStandbyAvoidAWorkerThatHasNoTimeToSpare() {
        Rig rig = Rig.running(5, 0);
        rig.writers.values().forEach(writer -> writer.diskBytes = 1L << 40);
        rig.writer("w1").busy = 0.9;
        rig.run(1_000);
        int assigned = rig.records(Assign.class).size();
        int before = rig.worker("w1").bins();
        rig.kill("w0");
        rig.run(1_000);

        assertThat(rig.records(Assign.class)).hasSizeGreaterThan(assigned);
        assertThat(rig.worker("w0").bins()).isZero();
        assertThat(rig.worker("w1").bins()).isEqualTo(before);
    }
}
