package dev.tidewater.core.coordinator.lanes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.Fixtures;
import dev.tidewater.core.coordinator.Rig;
import dev.tidewater.core.coordinator.StubWriter;
import dev.tidewater.core.coordinator.runtime.CoordinatorSettings;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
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
                .hasSize(isRaised ? rig.layout.lanes().size() : 0);
    }

    @Test
    void itWaitsForTheLastOldWorker() {
        rig.writer("w1").format = 0;
        rig.run(AMPLE_MS);
        assertRaised(false);

        rig.writer("w1").running = false;
        rig.startWriter("w1");
        rig.run(AMPLE_MS);
        assertRaised(true);
    }

    @Test
    void itWaitsForAnOldCoordinatorThatAnyWorkerReaches() {
        rig.writer("w0").coordinatorsFormat = Formats.FIRST;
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
        old.format = 0;
        rig.writer("w1").running = false;

        rig.run(AMPLE_MS);

        assertThat(rig.records(LedgerRecord.Assign.class))
                .noneMatch(assign -> assign.tenure().writer().equals(old.writer));
        assertThat(old.directions.lanes()).containsExactly(new LaneId(0, 0));
    }
}
