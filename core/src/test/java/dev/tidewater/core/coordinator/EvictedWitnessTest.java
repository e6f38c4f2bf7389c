package dev.tidewater.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.message.WorkerMessage.Problem;
import dev.tidewater.core.message.WorkerMessage.Witnessed;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A writer is in the middle of a sink's scan, and finds that the rest has expired.
class EvictedWitnessTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void thatIsALossUnlessItHasSleptThroughItsEviction(boolean hasSlept) {
        Rig rig = Rig.running(2, 0);
        StubWriter scanning = rig.writer("w0");
        scanning.running = !hasSlept;
        rig.run(90_000);

        Sighting expired = Sighting.expiredBefore(rig.layout.stage(0).sinks(0).getFirst(), 1);
        scanning.told.add(new Problem(null, BinSet.EMPTY, expired.lossText(), new Witnessed(expired, 0)));
        scanning.running = true;
        rig.run(1_000);

        assertThat(rig.leader().losses()).hasSize(hasSlept ? 0 : 1);
    }
}
