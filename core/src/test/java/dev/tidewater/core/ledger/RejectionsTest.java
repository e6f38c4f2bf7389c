package dev.tidewater.core.ledger;

import static dev.tidewater.core.ledger.Script.A;
import static dev.tidewater.core.ledger.Script.B;
import static dev.tidewater.core.ledger.Script.BIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.model.Json;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.internal.guard.InputId;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RejectionsTest {
    private final LaneLedger ledger = new LaneLedger(Script.LAYOUT, Script.LANE);
    private final Rejections rejections = ledger.rejections();

    @BeforeEach
    void giveTheBinToA() {
        ledger.apply(new LedgerRecord.Term(1));
        ledger.apply(Script.assign(1, A));
    }

    private boolean reject(int generation, long timeMs) {
        Rejection rejection =
                new Rejection(0, InputId.of(timeMs, new byte[1]), timeMs, "an event", "k", 7, "why", "at");
        return ledger.apply(new LedgerRecord.Rejected(generation, rejection)).valid();
    }

    private Checkpoint publish(long sequence, long timeMs) {
        Checkpoint checkpoint =
                new Checkpoint(new CheckpointId(A.id(), sequence), timeMs, timeMs, List.of(0L), List.of());
        CheckpointId base = ledger.status(0).current().id();
        ledger.apply(new LedgerRecord.Published(checkpoint, List.of(new LedgerRecord.Part(BIN, 1, base))));
        return checkpoint;
    }

    @Test
    void anEventsTextWritesNoLineAndNoEscapeCodeIntoTheLog() {
        Rejection rejection = new Rejection(
                0, InputId.of(1, new byte[1]), 1, "an event", "k", 7, "bad: x\nERROR \033[31mforged", "a.B.c\na.B.d");

        assertThat(rejection.forLog()).isEqualTo("an event with the key k: bad: x?ERROR ?[31mforged\n\ta.B.c\n\ta.B.d");
    }

    @Test
    void onlyAnOwnerThatKnowsWhatWasSentDecides() {
        ledger.apply(Script.assign(2, B));
        assertThat(reject(2, 1)).as("a successor in waiting").isFalse();
        assertThat(reject(1, 2)).as("the owner").isTrue();
        ledger.apply(Script.evicted(A));
        assertThat(reject(1, 3)).as("an evicted owner").isFalse();
        ledger.apply(Script.fenced(A));
        assertThat(reject(2, 4)).as("a successor that has not scanned").isFalse();
        ledger.apply(Script.scanned(2, 0));
        assertThat(reject(2, 5)).as("one that has").isTrue();
        assertThat(rejections.kept()).extracting(Rejection::offset).containsExactly(2L, 5L);
    }

    @Test
    void aKeysLastDecisionOutlastsASummaryButNotALossOfInput() {
        reject(1, 5);
        reject(1, 6);
        LaneLedger late = new LaneLedger(Script.LAYOUT, Script.LANE);
        late.load(Json.read(Json.write(ledger.snapshot()), LaneLedger.Snapshot.class));
        assertThat(late.rejections().lastOfKey(7)).extracting(Rejection::offset).isEqualTo(6L);

        late.rejections()
                .load(ledger.footing()
                        .rolledBack(1, null, List.of(), 0, null, List.of(), null, null, null, null)
                        .rejections());
        assertThat(late.rejections().lastOfKey(7)).isNull();
        assertThat(late.rejections().kept()).hasSize(2);
    }

    @Test
    void aDecisionIsForgottenOnlyWhenBothCheckpointsArePastItAndManyHaveFollowed() {
        LongStream.range(0, 3 * Rejections.KEPT).forEach(timeMs -> reject(1, timeMs));
        Checkpoint first = publish(1, 100);
        assertThat(rejections.kept()).hasSize(3 * Rejections.KEPT);

        Checkpoint second = publish(2, 10_000);
        assertThat(rejections.kept()).hasSize(3 * Rejections.KEPT - 100);
        assertThat(rejections.suffice(0, first)).isTrue();
        assertThat(rejections.suffice(0, ledger.origin())).isFalse();

        publish(3, 20_000);
        assertThat(rejections.kept()).hasSize(Rejections.KEPT);
        assertThat(rejections.suffice(0, first)).isFalse();
        assertThat(rejections.suffice(0, second)).isTrue();
        assertThat(rejections.total()).isEqualTo(3 * Rejections.KEPT);
        assertThat(rejections.kept().stream().filter(kept -> kept.stack() != null))
                .containsExactlyElementsOf(rejections.latest().reversed());

        LaneLedger late = new LaneLedger(Script.LAYOUT, Script.LANE);
        late.load(Json.read(Json.write(ledger.snapshot()), LaneLedger.Snapshot.class));
        assertThat(late.rejections().store()).isEqualTo(rejections.store());
    }

    /// `verify` goes by the history.
    @Test
    void aHistoryForgetsTheDecisionsThatAnAcceptanceTakesBack() {
        History history = new History(Script.LAYOUT, Script.LANE);
        history.apply(new LedgerRecord.Term(1));
        history.apply(Script.assign(1, A));
        reject(1, 5);
        reject(1, 6);
        rejections.kept().forEach(each -> history.apply(new LedgerRecord.Rejected(1, each)));

        Footing footing = ledger.footing().withoutRejections(each -> each.offset() == 6);
        history.apply(new LedgerRecord.Resumed(1, footing, List.of(0L), List.of(), null));

        assertThat(history.rejections()).extracting(Rejection::offset).containsExactly(5L);
    }
}
