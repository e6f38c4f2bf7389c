package dev.tidewater.core.ledger;

import static dev.tidewater.core.ledger.Script.A;
import static dev.tidewater.core.ledger.Script.B;
import static dev.tidewater.core.ledger.Script.C;
import static dev.tidewater.core.ledger.Script.assign;
import static dev.tidewater.core.ledger.Script.evicted;
import static dev.tidewater.core.ledger.Script.fenced;
import static dev.tidewater.core.ledger.Script.released;
import static dev.tidewater.core.ledger.Script.scanned;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.model.Json;
import dev.tidewater.core.state.CheckpointId;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryTest {
    @Test
    void handoffsTileTimeAndShowWhichFellBack() {
        List<History.Span> spans = fold(assign(2, B), released(1, 10, 10), assign(3, C), released(2, 20, 25));
        assertThat(words(spans)).containsExactly("a 0-10 RELEASED", "b 10-25 RELEASED", "c 25-null null");
        assertThat(spans).extracting(History.Span::fellBack).containsExactly(false, true, false);
        assertThat(spans.get(1).toOrdinals())
                .isEqualTo(spans.get(2).fromOrdinals())
                .containsExactly(25L, 0L);
    }

    @Test
    void fencedTenureEndsAtItsSuccessorsScan() {
        assertThat(words(fold(evicted(A), assign(2, B), fenced(A)))).containsExactly("a 0-null FENCED");
        assertThat(words(fold(evicted(A), assign(2, B), fenced(A), scanned(2, 7))))
                .containsExactly("a 0-7 FENCED", "b 7-null null");
    }

    @Test
    void aScanOfAnEarlierReleaseIsNotTakenToBeExact() {
        String stored = """
                {"type":"Scanned","generation":2,"bins":"0","cuts":[{"timeMs":7,"ordinals":[0,0],"digests":[0,0]}]}""";
        assertThat(LedgerCodec.decode("1".getBytes(UTF_8), stored.getBytes(UTF_8), LedgerRecord.class))
                .isInstanceOfSatisfying(
                        LedgerRecord.Scanned.class,
                        scanned -> assertThat(scanned.exact()).isFalse());
    }

    @Test
    void countsStayLowerBoundsThroughHandoffsUntilAnOwnerMarksTheBin() {
        Mark mark = Mark.of(Script.BIN, new Mark.Place(0, 0, List.of(0L)), List.of());
        List<History.Span> spans = fold(
                Script.published(A, 1, 1, CheckpointId.ORIGIN),
                evicted(A),
                assign(2, B),
                fenced(A),
                new LedgerRecord.Scanned(2, Script.BIN, List.of(Script.cut(7)), false),
                assign(3, C),
                released(2, 10, 10),
                new LedgerRecord.Marked(C.id(), 3, mark),
                assign(4, B),
                released(3, 20, 20));

        assertThat(spans).extracting(History.Span::fromExact).containsExactly(true, false, false, true);
        assertThat(spans).extracting(History.Span::toExact).containsExactly(false, false, true, false);
    }

    @Test
    void aSummaryKeepsWhatIsKnownOfACutAndOneOfAnEarlierReleaseClaimsNothing() {
        LaneLedger ledger = new LaneLedger(Script.LAYOUT, Script.LANE);
        List.of(new LedgerRecord.Term(1), assign(1, A), assign(2, B), released(1, 10, 10))
                .forEach(ledger::apply);
        String summary = new String(Json.write(ledger.snapshot()), UTF_8);
        History kept = from(summary);
        History old = from(summary.replace("\"origins\"", "\"unread\""));

        assertThat(kept.tenures()).extracting(History.Span::fromExact).containsExactly(true);
        assertThat(kept.ledger().origins().of(0)).isEqualTo(CutOrigins.Origin.RELEASE_AS_AGREED);
        assertThat(old.tenures()).extracting(History.Span::fromExact).containsExactly(false);
        assertThat(old.ledger().origins().of(0)).isEqualTo(CutOrigins.Origin.UNKNOWN);
    }

    private static History from(String summary) {
        return new History(
                Script.LAYOUT,
                Script.LANE,
                History.Scope.ALL,
                Json.read(summary.getBytes(UTF_8), LaneLedger.Snapshot.class));
    }

    @Test
    void tenureThatNeverStartedIsLeftOut() {
        assertThat(words(fold(assign(2, B), evicted(B), fenced(B), released(1, 5, 5), assign(3, C))))
                .containsExactly("a 0-5 RELEASED", "c 5-null null");
    }

    @Test
    void timeNeverGoesBack() {
        assertThat(words(fold(assign(2, B), released(1, 10, 10), evicted(B), assign(3, C), fenced(B), scanned(3, 4))))
                .containsExactly("a 0-10 RELEASED", "b 10-10 FENCED", "c 10-null null");
    }

    @Test
    void lastingTenuresFollowFromTheFoldedLedgerAlone() {
        History history = new History(Script.LAYOUT, Script.LANE);
        for (LedgerRecord record : List.of(
                new LedgerRecord.Term(1),
                assign(1, A),
                assign(2, B),
                released(1, 10, 10),
                evicted(B),
                assign(3, C),
                fenced(B),
                scanned(3, 14))) {
            history.apply(record);
            assertThat(History.lasting(Script.LAYOUT, Script.LANE, history.ledger()))
                    .isEqualTo(history.tenures().stream()
                            .filter(span -> span.ending() == null)
                            .toList());
        }
    }

    private static List<History.Span> fold(LedgerRecord... records) {
        History history = new History(Script.LAYOUT, Script.LANE);
        history.apply(new LedgerRecord.Term(1));
        history.apply(assign(1, A));
        Arrays.stream(records).forEach(history::apply);
        return history.tenures();
    }

    private static List<String> words(List<History.Span> spans) {
        return spans.stream()
                .map(span -> "%s %d-%s %s".formatted(span.worker(), span.fromMs(), span.toMs(), span.ending()))
                .toList();
    }
}
