package dev.tidewater.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.Logbook;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Every writer ends when it hears that a loss has been accepted.
@Tag("slow")
class PlacementAfterLossTest {
    private final Rig rig = Rig.running(3, 0);

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 1_200})
    void theHaltedLanesBinsEvenOutTheShares(int gapMs) {
        acceptALoss();
        List.of("w0", "w1", "w2").forEach(rig::kill);
        for (String worker : List.of("w1", "w2", "w0")) {
            rig.startWriter(worker);
            rig.run(gapMs);
        }
        rig.run(2_000);

        demandEqualShares();
    }

    @Test
    void aLeaderThatTakesOverJustThenWaitsForThemAll() {
        acceptALoss();
        replaceLeader();
        rig.run(300);
        List.of("w0", "w1", "w2").forEach(rig::kill);
        for (String worker : List.of("w1", "w2", "w0")) {
            rig.startWriter(worker);
            rig.run(1_200);
        }
        rig.run(2_000);

        demandEqualShares();
    }

    @Test
    void soDoesOneThatFindsSomeOfThemBack() {
        acceptALoss();
        List.of("w0", "w1", "w2").forEach(rig::kill);
        rig.startWriter("w1");
        replaceLeader();
        for (String worker : List.of("w2", "w0")) {
            rig.run(1_200);
            rig.startWriter(worker);
        }
        rig.run(3_000);

        demandEqualShares();
    }

    @Test
    void aLaterOneWaitsForNobody() {
        acceptALoss();
        List.of("w0", "w1", "w2").forEach(rig::kill);
        rig.run(200);
        List.of("w0", "w1", "w2").forEach(rig::startWriter);
        rig.run(2_000);
        replaceLeader();
        rig.run(300);

        assertThat(rig.leader().status().problems()).isEmpty();
    }

    private void demandEqualShares() {
        assertThat(rig.bins()).containsExactlyInAnyOrder(82, 83, 83);
    }

    private void acceptALoss() {
        Sighting lost = Sighting.divergedFrom(rig.layout.stage(0).partition(0), 0, BinSet.of(0));
        var _ = rig.logbook.write(new Logbook.Found(0, rig.clock.wallMs(), lost));
        replaceLeader();
        rig.run(1_000);
        var accepted = rig.leader().acceptLosses(new Recovery.KeepState(Map.of()));
        for (int step = 0; step < 4_000 && !accepted.isDone(); step++) {
            rig.run(10);
        }
        assertThat(accepted.resultNow()).hasSize(1);
    }

    private void replaceLeader() {
        long term = rig.leader().status().term();
        rig.coordinators.remove(rig.leader());
        for (int step = 0;
                step < 1_000 && rig.coordinators.keySet().stream().noneMatch(Coordinator::isLeader);
                step++) {
            rig.run(10);
        }
        rig.startCoordinator("c" + (term + 1));
    }
}
