package dev.tidewater.core.coordinator.lanes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.Rig;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.VersionSpan;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Signer;
import java.util.List;
import org.junit.jupiter.api.Test;

class UpgraderTest {
    private static final LaneId EXCHANGE = new LaneId(1, 0);

    private final Rig rig = Rig.running(2, 0);
    private final JobVersion version = rig.await(rig.leader().upgrade(2, "id", 0));
    private final long timeMs = version.fromMs();

    @Test
    void anExchangeBeginsAVersionWhenItsLastSenderDoes() {
        List.of(0, 1, 2).forEach(lane -> report(new LaneId(0, lane), timeMs));
        assertThat(recordsIn(EXCHANGE)).isEmpty();

        report(new LaneId(0, 3), timeMs + 7);
        assertThat(recordsIn(EXCHANGE)).containsExactly(new Control.Upgrade(version.notBefore(timeMs + 7)));
    }

    @Test
    void sendersCombineInAVersionOnlyFromWhenEveryExchangeHasIt() {
        VersionSpan before = new VersionSpan(1, 0, timeMs);
        report(EXCHANGE, timeMs);
        assertThat(rig.writer("w0").directions.combinable()).containsExactly(before);

        report(new LaneId(1, 1), timeMs + 7);
        assertThat(rig.writer("w0").directions.combinable())
                .containsExactlyInAnyOrder(before, new VersionSpan(2, timeMs + 7, Long.MAX_VALUE));
    }

    /// Such as one from before a loss was accepted, whose lane may have lost the version's record.
    @Test
    void aWriterWithNoPartInALaneDoesNotSpeakForIt() {
        List.of(0, 1, 2).forEach(lane -> report(new LaneId(0, lane), timeMs));

        send(new LaneId(0, 3), timeMs, rig.writers.lastKey() + 100);
        rig.run(1_200);

        assertThat(recordsIn(EXCHANGE)).isEmpty();
    }

    private void report(LaneId lane, long fromMs) {
        rig.writers.keySet().forEach(writer -> send(lane, fromMs, writer));
        rig.run(1_200);
    }

    private void send(LaneId lane, long fromMs, long writer) {
        rig.leader().onMessage(new WorkerMessage.Upgraded(lane, List.of(version.notBefore(fromMs)), writer));
    }

    private List<Control> recordsIn(LaneId lane) {
        return rig.topics.of(rig.layout.stage(lane.stage()).partition(lane.index())).stream()
                .map(record -> Control.read(record.value(), new Signer(rig.layout.spec()), lane))
                .filter(control -> !(control instanceof Control.TermFrontier term && term.timeMs() == 0))
                .toList();
    }
}
