package dev.tidewater.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.coordinator.runtime.CoordinatorSettings;
import dev.tidewater.core.coordinator.runtime.StuckPolicy;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.coordinator.view.StuckView;
import dev.tidewater.core.ledger.HungCall;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.model.Json;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Writer;
import dev.tidewater.internal.guard.InputId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ParkedBinsTest {
    private static final LaneId LANE = new LaneId(0, 1);
    private static final InputId INPUT = InputId.of(5, new byte[0]);

    private Rig rig = Rig.running(2, 0);

    @Test
    void statusNamesTheInputAndTheLeaderDecidesNothing() {
        String id = park();
        rig.run(60_000);

        StatusView status = rig.leader().status();
        assertThat(status.stuck()).singleElement().satisfies(input -> {
            assertThat(input.state()).isEqualTo(StuckView.State.PARKED);
            assertThat(input.bin()).isEqualTo(63);
            assertThat(input.key()).isEqualTo("van-7");
            assertThat(input.input()).isEqualTo("offset 9 of in-1");
            assertThat(input.stack()).containsExactly("Job.read", "Job.onEvent");
        });
        assertThat(status.problems()).singleElement().asString().contains("van-7", "tidewater skip " + id);
        assertThat(Json.read(Json.write(status), StatusView.class).stuck()).isEqualTo(status.stuck());
        assertThat(rig.records(LedgerRecord.Skip.class)).isEmpty();
    }

    @Test
    void anOrderIsAnsweredOnceTheLedgerShowsIt() {
        List<String> ids = List.of(park());
        CompletableFuture<List<StuckView>> answer = rig.leader().parkedBins().retry(ids, Duration.ofMinutes(5));
        assertThat(answer).isNotDone();
        rig.run(200);

        assertThat(answer.resultNow()).extracting(StuckView::id).isEqualTo(ids);
        assertThat(view().state()).isEqualTo(StuckView.State.RETRYING);
        assertThat(view().limitMs()).isEqualTo(300_000);
    }

    @Test
    void onlyAParkedInputIsSkipped() {
        hang(0);

        assertThatThrownBy(() -> rig.leader().parkedBins().skip(List.of(view().id())))
                .hasMessageContaining("still being tried");
        assertThatThrownBy(() -> rig.leader().parkedBins().skip(List.of("other")))
                .hasMessageContaining("no stuck input");
    }

    private void leaveUnattended() {
        CoordinatorSettings usual = CoordinatorSettings.DEFAULT;
        rig = new Rig(
                rig.layout,
                new CoordinatorSettings(
                        1,
                        0,
                        0,
                        usual.silenceMs(),
                        usual.leaderTimeoutMs(),
                        3,
                        usual.inputRetentionMs(),
                        usual.pointReachMs(),
                        usual.pace(),
                        StuckPolicy.SKIP));
        rig.startCoordinator("c0");
        rig.startWriter("w0");
        rig.run(2_000);
    }

    @Test
    void anUnattendedLeaderSparesAnInputThatHungBehindAnEarlierTask() {
        leaveUnattended();
        hang(0);
        hang(1, "it had not ended, and may have waited for an earlier task of the job on the thread pool-1");

        assertThat(rig.records(LedgerRecord.Skip.class)).isEmpty();
        assertThat(view().state()).isEqualTo(StuckView.State.PARKED);
    }

    @Test
    void anUnattendedLeaderSkipsAfterTheSecondTryAndNotBefore() {
        leaveUnattended();
        hang(0);
        hang(0);
        assertThat(rig.records(LedgerRecord.Skip.class)).isEmpty();

        hang(1);
        assertThat(rig.records(LedgerRecord.Skip.class))
                .extracting(LedgerRecord.Skip::input)
                .containsExactly(INPUT);
    }

    private String park() {
        hang(0);
        hang(1);
        return view().id();
    }

    private StuckView view() {
        return rig.leader().status().stuck().getFirst();
    }

    private void hang(int attempt) {
        hang(attempt, "it waited");
    }

    private void hang(int attempt, String why) {
        HungCall.Name name = new HungCall.Name(9, "offset 9 of in-1", "van-7", 9);
        HungCall.Symptom symptom = new HungCall.Symptom(why, "Job.read\nJob.onEvent");
        LedgerCodec.append(
                new MemoryLog(rig.topics, 99, rig.clock).appender(rig.layout.ledger(LANE)),
                new LedgerRecord.Hung(
                        new HungCall(new Writer(98, "w0", 0), 0, 3, 5, INPUT, 1, name, attempt, symptom)));
        rig.run(1_000);
    }
}
