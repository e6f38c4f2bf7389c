package dev.tidewater.core.coordinator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.tidewater.core.coordinator.cluster.ClusterRecord;
import dev.tidewater.core.coordinator.frontier.Aggregator;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.Loss;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Sizes;
import dev.tidewater.core.model.Takeover;
import dev.tidewater.core.resize.Pause;
import dev.tidewater.core.resize.ResizeRun;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/// What is known of losses and of the time outlives a term.
class ChangeOfLeaderTest {
    private final Rig rig = Rig.running(2, 0);
    private final Sighting seen = new Sighting(rig.layout.stage(0).partition(1), Landmark.reached(70));

    @Test
    void aLossThatOnlyTheAggregatorSawBetweenTwoTermsIsListed() {
        rig.coordinators.clear();
        MemoryLog log = new MemoryLog(rig.topics, 998, rig.clock);
        log.losses.add(seen);
        new Aggregator(rig.layout, rig.board, log, rig.clock).doWork();
        rig.startCoordinator("c0");
        rig.run(5_000);

        assertThat(rig.leader().losses())
                .extracting(Loss::topic, Loss::partition, Loss::offset)
                .containsExactly(tuple(seen.partition().topic(), 1, 70L));
    }

    @Test
    void aLeaderKeepsTheLaterLandmarksThatAnotherHasPutInItsPage() {
        Logbook.LanePage own = page();
        var _ = rig.logbook.write(new Logbook.LanePage(
                own.lane(),
                0,
                List.of(seen),
                own.ledger(),
                own.footing(),
                own.holders(),
                new Logbook.Edition(own.editionOrFirst().term() + 1, 1)));
        rig.startWriter("w2");
        List.of("w0", "w1").forEach(rig::kill);
        rig.run(10_000);

        Logbook stored = new Logbook(rig.logbook.read().join());
        assertThat(stored.pages().about(own.subject()))
                .anyMatch(each -> !((Logbook.LanePage) each).holders().equals(own.holders()));
        assertThat(stored.expected()).containsExactly(seen);
    }

    @Test
    void aPageThatLandsLateReplacesNothing() {
        Logbook.LanePage late = page();
        rig.startWriter("w2");
        List.of("w0", "w1").forEach(rig::kill);
        rig.run(10_000);
        Logbook.LanePage newest = page();
        var _ = rig.logbook.write(late);

        assertThat(page()).isEqualTo(newest).isNotEqualTo(late);
    }

    @Test
    void aNewLeaderOutvotesOneBrokerByWhatItHeardAsAStandby() {
        rig.coordinators.remove(rig.leader());
        rig.coordinators.forEach((standby, log) -> {
            standby.onMessage(new WorkerMessage.ClockReading(
                    rig.writer("w0").writer, rig.clock.wallMs(), rig.clock.wallMs(), false, List.of()));
            log.knowsOneBroker = true;
            log.clockOffsetMs = -45_000;
        });
        rig.run(5_000);

        assertThat(rig.leader().status().problems())
                .containsExactly("the clock of broker 0 is 45 s behind the other clocks; set it right");
    }

    /// So it is after an undone resize, if an upgrade had added a stage in between.
    @Test
    void aPauseFromBeforeAStageLeavesThatAlone() {
        ResizeRun run = ResizeRun.of(2, new Sizes(4, 480, 2, 8), ResizeRun.State.FOLLOWING, 0)
                .pausing(new Pause(1, 1, Map.of(0, 1L), false))
                .decided(new Takeover(Map.of(0, 1L), Map.of(), Map.of(), Map.of()));
        LedgerCodec.append(
                requireNonNull(rig.coordinators.get(rig.leader())).appender(rig.layout.clusterLedger()),
                new ClusterRecord.Decided(rig.leader().status().term(), new ClusterRecord.ResizeChanged(run)));
        rig.coordinators.clear();
        rig.startCoordinator("c0");
        rig.run(6_000);

        assertThat(rig.records(LedgerRecord.SaveOrdered.class))
                .as("one for each of the source's lanes")
                .hasSize(4);
    }

    private Logbook.LanePage page() {
        return pageOf(rig);
    }

    private static Logbook.LanePage pageOf(Rig rig) {
        return requireNonNull(new Logbook(rig.logbook.read().join()).page(new LaneId(0, 1)));
    }
}
