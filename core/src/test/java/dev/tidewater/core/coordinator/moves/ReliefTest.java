package dev.tidewater.core.coordinator.moves;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.Rig;
import dev.tidewater.core.coordinator.StubWriter;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.coordinator.view.MoveView;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.message.CoordinatorMessage;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.plan.PaceLimits;
import dev.tidewater.core.plan.Step;
import dev.tidewater.testing.KnownBug;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/// Moves to and from overloaded workers. No follower gets level with its lane until a test lets it.
class ReliefTest {
    private final Rig rig = Rig.running(2, 0);
    private final List<CoordinatorMessage.Roles> rolesAtRest = rolesForBins();

    ReliefTest() {
        rig.writers.values().forEach(writer -> {
            writer.diskBytes = 1L << 40;
            writer.copies = false;
        });
    }

    @Test
    void anOverloadedOwnerIsRelievedAtTheTopPaceOnceItsFollowerIsNearlyAsFarAndGaining() {
        rig.writer("w0").lagMs = 5_000;
        rig.writer("w1").behindMs = 11_000L;
        rig.run(4_000);
        rig.await(rig.leader().drain("w0"));
        rig.run(1_000);
        assertThat(rig.worker("w1").copyBytesPerSecond()).isEqualTo(PaceLimits.DEFAULT.workerBytesPerSecond());
        rig.run(3_000);
        assertThat(rig.leader().moves()).allMatch(step -> step.state() == Step.State.PENDING);

        for (long behindMs = 9_000; behindMs > 7_000; behindMs -= 100) {
            rig.writer("w1").behindMs = behindMs;
            rig.run(100);
        }
        assertThat(rig.worker("w0").bins()).isZero();
    }

    @Test
    void anOwnerThatKeepsUpWaitsForALevelFollower() {
        rig.writer("w1").behindMs = 100L;
        rig.await(rig.leader().drain("w0"));
        rig.run(30_000);
        assertThat(rig.leader().moves()).allMatch(step -> step.state() == Step.State.PENDING);
    }

    @Test
    void anOverloadedOwnerKeepsItsBinsWhileItsFollowerDoesNotGain() {
        rig.writer("w0").lagMs = 5_000;
        rig.writer("w1").behindMs = 6_000L;
        rig.run(4_000);
        int bins = rig.worker("w0").bins();
        rig.await(rig.leader().drain("w0"));
        rig.run(15_000);

        Set<LaneId> tried = new HashSet<>();
        for (int second = 0; second < 30; second++) {
            rig.run(1_000);
            assertThat(awaitedLanes()).as("those whose steps are tried at once").hasSize(1);
            tried.addAll(awaitedLanes());
            assertThat(rig.leader().status().problems()).anyMatch(text -> text.startsWith("capacity is short: w1"));
        }
        assertThat(tried).hasSizeGreaterThan(1);
        assertThat(rig.worker("w0").bins()).isEqualTo(bins);
    }

    @Test
    void aDrainToAnOverloadedWorkerWaitsUntilThatHasRoom() {
        rig.writer("w1").lagMs = 5_000;
        rig.writer("w1").copies = true;
        rig.run(2_000);
        rig.await(rig.leader().drain("w0"));
        rig.run(60_000);
        assertThat(rig.leader().moves())
                .allMatch(step -> step.state() == Step.State.PENDING)
                .anyMatch(step -> step.detail().equals("waits for capacity on w1"));
        assertThat(rig.leader().status().problems()).anyMatch(text -> text.startsWith("capacity is short: w1"));
        assertThat(awaitedLanes())
                .as("those whose followers compete with its own bins")
                .isEmpty();

        rig.writer("w1").lagMs = 0;
        rig.run(30_000);
        assertThat(rig.worker("w0").bins()).isZero();
        assertThat(rig.leader().status().problems()).isEmpty();
    }

    /// That is how a slow broker shows. The destination's followers are as far as the owner, so no key would lose.
    @Test
    @KnownBug(id = "J-22", failsWith = "bins that are left on the drained worker")
    void aDrainEndsWhileAllWorkersAreEquallyFarBehind() {
        rig.writers.values().forEach(writer -> {
            writer.lagMs = 5_000;
            writer.behindMs = 5_000L;
        });
        rig.run(4_000);
        rig.await(rig.leader().drain("w0"));
        rig.run(120_000);

        assertThat(rig.worker("w0").bins())
                .as("bins that are left on the drained worker")
                .isZero();
    }

    @Test
    void aDrainGoesRoundAWorkerThatHasNoRoomOnceAnotherHas() {
        rig.writer("w1").lagMs = 5_000;
        rig.run(2_000);
        int bins = rig.worker("w0").bins();
        rig.await(rig.leader().drain("w0"));
        rig.run(40_000);
        rig.startWriter("w2").diskBytes = 1L << 40;
        rig.run(60_000);

        assertThat(rig.worker("w0").bins()).isZero();
        assertThat(rig.worker("w2").bins()).isEqualTo(bins);
    }

    @Test
    void workersThatHaveNoRoomDoNotPassADrainRound() {
        rig.writer("w1").behindMs = 5_000L;
        rig.await(rig.leader().drain("w0"));
        rig.startWriter("w2").copies = false;
        rig.writer("w2").diskBytes = 1L << 40;
        rig.writer("w2").behindMs = 5_000L;
        rig.run(180_000);

        assertThat(rig.leader().moves())
                .filteredOn(step -> step.state() == Step.State.ROLLED_BACK)
                .isNotEmpty()
                .allMatch(step -> step.detail().equals("w1 has no capacity for the bins"));
    }

    @Test
    void anOverloadedWorkerGetsNoStepAndThenOneAtATime() {
        StubWriter taker = rig.writer("w1");
        taker.lagMs = 5_000;
        taker.missingBytes = 1;
        int placements = rig.records(LedgerRecord.Assign.class).size();
        rig.await(rig.leader().drain("w0"));
        rig.run(20_000);
        taker.missingBytes = 0;
        rig.run(20_000);
        assertThat(rig.leader().moves())
                .filteredOn(step -> step.detail().equals("waits for capacity on w1"))
                .hasSizeGreaterThan(1);
        assertThat(awaitedLanes()).isEmpty();

        taker.lagMs = 0;
        rig.run(1_500);
        for (int look = 0; look < 50; look++) {
            rig.run(100);
            assertThat(rig.leader().moves()).filteredOn(this::isAwaited).hasSize(1);
        }
        assertThat(rig.records(LedgerRecord.Assign.class)).hasSize(placements);
    }

    /// Both steps are set aside, and one is tried again. A writer reports no bin as ready that is not awaited.
    @Test
    void twoMovesOfTheSameBinsGoOnOnceTheirDestinationHasRoom() {
        rig.writer("w1").lagMs = 5_000;
        rig.run(2_000);
        for (int order = 0; order < 2; order++) {
            rig.await(rig.leader().move(0, BinSet.range(0, 2), "w1", Tenure.AT_ONCE, Start.NOW));
        }
        rig.run(20_000);
        assertThat(rig.leader().moves())
                .hasSize(2)
                .allMatch(step -> step.detail().equals("waits for capacity on w1"));
        assertThat(awaitedLanes()).isEmpty();

        rig.writer("w1").lagMs = 0;
        rig.run(5_000);
        assertThat(awaitedLanes()).as("the lanes whose bins are awaited again").hasSize(1);
    }

    /// The stubs forward nothing, so the leader also makes them spare forwarders, which is no part of a move.
    private List<CoordinatorMessage.Roles> rolesForBins() {
        return requireNonNull(rig.writer("w1").directions.roles()).stream()
                .map(roles -> roles.forwardingFrom(null))
                .toList();
    }

    private boolean isAwaited(MoveView step) {
        return rolesForBins().stream()
                .filter(roles -> roles.lane().stage() == step.stage() && !rolesAtRest.contains(roles))
                .flatMapToInt(roles -> roles.awaited().stream()
                        .map(bin -> rig.layout
                                .stage(step.stage())
                                .binNumber(roles.lane().index(), bin)))
                .anyMatch(step.bins()::contains);
    }

    private List<LaneId> awaitedLanes() {
        return rolesForBins().stream()
                .filter(roles -> !roles.awaited().isEmpty() && !rolesAtRest.contains(roles))
                .map(CoordinatorMessage.Roles::lane)
                .toList();
    }

    @Test
    void aRebalanceWhoseFollowerCannotKeepUpEvenAloneIsRolledBack() {
        rig.startWriter("w2").copies = false;
        rig.writer("w2").diskBytes = 1L << 40;
        rig.writer("w2").behindMs = 5_000L;
        rig.run(500);
        rig.await(rig.leader().rebalance(Start.NOW));
        rig.run(30_000);
        assertThat(rig.leader().moves()).anyMatch(step -> step.detail().equals("w2 cannot keep up with the bins"));
        assertThat(rig.worker("w2").bins()).isZero();
    }

    @Test
    void aRebalanceToAWorkerThatBecomesOverloadedIsRolledBack() {
        rig.startWriter("w2").copies = false;
        rig.writer("w2").diskBytes = 1L << 40;
        rig.run(500);
        rig.await(rig.leader().rebalance(Start.NOW));
        rig.writer("w2").lagMs = 5_000;
        rig.writer("w2").behindMs = 5_000L;
        rig.run(60_000);
        assertThat(rig.leader().moves())
                .isNotEmpty()
                .allMatch(step -> step.detail().equals("w2 is overloaded"));
    }
}
