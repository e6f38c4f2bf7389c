package dev.tidewater.core.coordinator.lanes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.coordinator.Fixtures;
import dev.tidewater.core.coordinator.Rig;
import dev.tidewater.core.coordinator.StubWriter;
import dev.tidewater.core.coordinator.cluster.ClusterRecord;
import dev.tidewater.core.coordinator.runtime.CoordinatorSettings;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.internal.graph.Rules;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FormatRaiserTest {
    private static final long AMPLE_MS = 3 * FormatRaiser.SETTLE_MS;

    private final Rig rig = new Rig(
            new Layout(Fixtures.layout(2, 8, 1).graph(), new JobSpec(2, 8, 2, 8, "secret", Map.of(), 0)),
            CoordinatorSettings.DEFAULT.withExpectedWorkers(2));

    @BeforeEach
    void start() {
        rig.startCoordinator("c0");
        rig.startWriter("w0");
        rig.startWriter("w1");
    }

    private List<String> keys(Partition ledger) {
        return rig.topics.of(ledger).stream()
                .map(record -> new String(record.key().toArray(), UTF_8))
                .toList();
    }

    private void assertRaised(boolean isRaised) {
        assertThat(keys(rig.layout.clusterLedger()).contains(String.valueOf(Formats.NEWEST)))
                .isEqualTo(isRaised);
        for (LaneId lane : rig.layout.lanes()) {
            assertThat(keys(rig.layout.ledger(lane)).contains(String.valueOf(Formats.NEWEST)))
                    .isEqualTo(isRaised);
        }
        assertThat(rig.records(LedgerRecord.FormatRaised.class))
                .filteredOn(raised -> raised.format() == Formats.NEWEST)
                .hasSize(isRaised ? rig.layout.lanes().size() : 0);
    }

    @Test
    void aLeadersFirstRecordInEachLedgerStopsTheNodesThatCannotRunBesideIt() {
        rig.run(AMPLE_MS);

        String oldest = String.valueOf(Formats.OLDEST_PEER);
        assertThat(keys(rig.layout.clusterLedger())).as("after its claim").startsWith("1", oldest);
        assertThat(rig.layout.lanes())
                .allSatisfy(lane -> assertThat(keys(rig.layout.ledger(lane))).startsWith(oldest));
    }

    @Test
    void aStandbyEndsBesideALeaderThatCannotRunWithIt() {
        Rig old = new Rig(rig.layout, CoordinatorSettings.DEFAULT);
        MemoryLog leader = new MemoryLog(old.topics, 7, old.clock);
        LedgerCodec.append(leader.appender(old.layout.clusterLedger()), new ClusterRecord.Claim(1, "old", 7, 0));
        old.startCoordinator("new");
        old.run(500);
        LedgerCodec.append(leader.appender(old.layout.pulse()), Map.of("term", 1, "writers", 2));

        assertThatThrownBy(() -> old.run(500)).hasMessageContaining("Stop all of the job's workers and coordinators");
        assertThat(old.topics.of(old.layout.clusterLedger())).hasSize(1);
    }

    @Test
    void itWaitsForTheLastOldWorker() {
        rig.writer("w1").format = Formats.OLDEST_PEER;
        rig.run(AMPLE_MS);
        assertRaised(false);

        rig.writer("w1").running = false;
        rig.startWriter("w1");
        rig.run(AMPLE_MS);
        assertRaised(true);
    }

    @Test
    void itWaitsAMinuteForAnOldWorkerThatHasBeenEvicted() {
        rig.writer("w1").format = Formats.OLDEST_PEER;
        rig.run(AMPLE_MS);
        rig.writer("w1").running = false;
        rig.run(30_000);
        assertThat(rig.records(LedgerRecord.Evicted.class)).isNotEmpty();
        assertRaised(false);

        rig.run(30_000 + AMPLE_MS);
        assertRaised(true);
    }

    @Test
    void theNewestRulesFollowInOneVersionAfterAPendingUpgradeAndLaterOnesKeepThem() {
        rig.writer("w1").format = Formats.OLDEST_PEER;
        rig.run(AMPLE_MS);
        long pendingMs = rig.clock.wallMs() + 3_600_000;
        JobVersion pending = rig.await(rig.leader().upgrade(2, "second", pendingMs));
        rig.run(AMPLE_MS);
        assertThat(rig.leader().status().upgrades().versions()).containsExactly(new JobVersion(2, "second", pendingMs));

        rig.writer("w1").format = Formats.NEWEST;
        rig.run(AMPLE_MS);
        JobVersion raised = new JobVersion(3, "second", pendingMs + 1, Rules.NEWEST);
        assertThat(rig.leader().status().upgrades().versions()).containsExactly(pending, raised);
        assertThat(rig.topics.of(rig.layout.stage(0).partition(1)).stream()
                        .map(record -> Control.read(record.value(), new Signer(rig.layout.spec()), new LaneId(0, 1))))
                .containsSubsequence(new Control.Upgrade(pending), new Control.Upgrade(raised));
        assertThat(rig.await(rig.leader().upgrade(4, "third", 0)).rules()).isEqualTo(Rules.NEWEST);
    }

    @Test
    void itWaitsForAnOldCoordinatorThatAnyWorkerReaches() {
        rig.writer("w0").coordinatorsFormat = Formats.OLDEST_PEER;
        rig.run(AMPLE_MS);
        assertRaised(false);

        rig.writer("w0").coordinatorsFormat = Formats.NEWEST;
        rig.run(AMPLE_MS);
        assertRaised(true);
    }

    @Test
    void anOldWorkerThatReturnsGetsNoBinsAndIsSentToALedgerThatStopsIt() {
        rig.run(AMPLE_MS);
        StubWriter old = rig.startWriter("w2");
        old.format = Formats.OLDEST_PEER;
        rig.writer("w1").running = false;

        rig.run(AMPLE_MS);

        assertThat(rig.records(LedgerRecord.Assign.class))
                .noneMatch(assign -> assign.tenure().writer().equals(old.writer));
        assertThat(old.directions.lanes()).containsExactly(new LaneId(0, 0));
    }
}
