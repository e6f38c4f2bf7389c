package dev.tidewater.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.LedgerRecord.Ceased;
import dev.tidewater.core.ledger.LedgerRecord.Fenced;
import dev.tidewater.core.ledger.LedgerRecord.Marked;
import dev.tidewater.core.ledger.LedgerRecord.Published;
import dev.tidewater.core.ledger.LedgerRecord.Recalled;
import dev.tidewater.core.ledger.LedgerRecord.Released;
import dev.tidewater.core.ledger.LedgerRecord.Resumed;
import dev.tidewater.core.ledger.LedgerRecord.Scanned;
import dev.tidewater.core.ledger.LedgerRecord.Still;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.progress.Progress;
import dev.tidewater.core.state.CheckpointId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/// A stage began with two sinks, an exchange and its forwards. One upgrade added a sink, and another an exchange:
///
/// | Channel | Rejects | Out | New sink | Exchange | Forwards | New exchange |
/// |---|---|---|---|---|---|---|
/// | At first | 0 | 1 | | 2 | 3 | |
/// | Then | 0 | 1 | 2 | 3 | 4 | |
/// | Now | 0 | 1 | 2 | 3 | 4 | 5 |
class WideningTest {
    private static final Channel REJECTS = new Channel.Sink("rejects");
    private static final Channel OUT = new Channel.Sink("out");
    private static final Channel NEW_SINK = new Channel.Sink("new");
    private static final Channel EXCHANGE = new Channel.Exchange(1);
    private static final Channel FORWARDS = new Channel.Forward(0);
    private static final BinSet BIN = BinSet.of(3);
    private static final List<Long> TWO_SINKS = List.of(70L, 71L);
    private static final List<Long> THREE_SINKS = List.of(70L, 71L, 0L);

    private final Widening widening = withStrands(1);

    private static Widening withStrands(int strands) {
        return new Widening(new Stage(
                0,
                Stage.Kind.SOURCE,
                "in",
                0,
                1,
                8,
                1,
                List.of(REJECTS, OUT, NEW_SINK, EXCHANGE, FORWARDS, new Channel.Exchange(2)),
                List.of(List.of(REJECTS, OUT, EXCHANGE, FORWARDS), List.of(REJECTS, OUT, NEW_SINK, EXCHANGE, FORWARDS)),
                false,
                null,
                strands));
    }

    @Test
    void aCutKeepsEachStrandsCountAndANewSinksStrandsHaveNone() {
        List<Cut> old = cut(List.of(10L, 11L, 12L, 13L, 31L, 32L), List.of(20, 21, 22, 23, 41, 42), 2, TWO_SINKS);
        List<Cut> now = cut(
                List.of(10L, 11L, 0L, 12L, 13L, 0L, 31L, 32L, 0L, 0L),
                List.of(20, 21, 0, 22, 23, 0, 41, 42, 0, 0),
                3,
                THREE_SINKS);

        assertThat(withStrands(3).of(new Ceased(4, BIN, old))).isEqualTo(new Ceased(4, BIN, now));
        assertThat(withStrands(3).of(new Ceased(4, BIN, now))).isEqualTo(new Ceased(4, BIN, now));
    }

    @Test
    void aCutKeepsEachCountWithItsChannel() {
        List<Cut> old = cut(List.of(10L, 11L, 12L, 13L), List.of(20, 21, 22, 23), 2, TWO_SINKS);
        List<Cut> now = cut(List.of(10L, 11L, 0L, 12L, 13L, 0L), List.of(20, 21, 0, 22, 23, 0), 3, THREE_SINKS);

        assertWidens(new Released(4, BIN, 900, old), new Released(4, BIN, 900, now));
        assertWidens(new Scanned(4, BIN, old, true), new Scanned(4, BIN, now, true));
        assertWidens(new Ceased(4, BIN, old), new Ceased(4, BIN, now));
    }

    @Test
    void aCutFromBetweenTheUpgradesGainsOneChannelAndItsOffsetsStayUnknown() {
        List<Cut> old = cut(List.of(10L, 11L, 12L, 13L, 14L), List.of(20, 21, 22, 23, 24), 4, List.of());
        List<Cut> now = cut(List.of(10L, 11L, 12L, 13L, 14L, 0L), List.of(20, 21, 22, 23, 24, 0), 4, List.of());

        assertWidens(new Ceased(4, BIN, old), new Ceased(4, BIN, now));
    }

    @Test
    void aMarkKeepsEachCountWithItsChannel() {
        assertWidens(marked(TWO_SINKS, 1, 2, 3), marked(THREE_SINKS, 1, 3, 4));
    }

    @Test
    void aNewSinkIsReadFromItsStartAndHoldsNoKnownMarkers() {
        assertWidens(new Still(7, 4, BIN, TWO_SINKS), new Still(7, 4, BIN, THREE_SINKS));
        assertWidens(new Fenced(7, TWO_SINKS), new Fenced(7, THREE_SINKS));
        assertWidens(
                new Fenced(7, TWO_SINKS, List.of(60L, 61L)),
                new Fenced(7, THREE_SINKS, List.of(60L, 61L, Long.MAX_VALUE)));
        assertWidens(new Published(at(1, TWO_SINKS), List.of()), new Published(at(1, THREE_SINKS), List.of()));
        assertWidens(new Recalled(2, BIN, at(1, TWO_SINKS)), new Recalled(2, BIN, at(1, THREE_SINKS)));
    }

    @Test
    void aRollbackDoubtsNothingInANewSink() {
        assertWidens(
                resumed(TWO_SINKS, List.of(new Offsets(1, 2), new Offsets(3, 4))),
                resumed(THREE_SINKS, List.of(new Offsets(1, 2), new Offsets(3, 4), new Offsets(0, 0))));
    }

    @Test
    void everyCheckpointOfASummaryGainsTheSink() {
        assertThat(widening.of(group(TWO_SINKS))).isEqualTo(group(THREE_SINKS));
    }

    private void assertWidens(LedgerRecord old, LedgerRecord now) {
        assertThat(widening.of(old)).isEqualTo(now);
        assertThat(widening.of(now)).isEqualTo(now);
    }

    private static List<Cut> cut(List<Long> ordinals, List<Integer> digests, int witnessed, List<Long> offsets) {
        return List.of(
                new Cut(900, ordinals, digests, List.of(new Cut.Witness(witnessed, 15, 25, 950)), offsets, true, 5));
    }

    private static Marked marked(List<Long> offsets, int out, int exchange, int forwards) {
        var counts = List.of(
                new Mark.Count(out, 11, 21), new Mark.Count(exchange, 12, 22), new Mark.Count(forwards, 13, 23));
        var place = new Mark.Place(50, 910, offsets, 800);
        return new Marked(7, 4, Mark.of(BIN, place, List.of(new Mark.Progress(3, 900, counts))));
    }

    private static Resumed resumed(List<Long> offsets, List<Offsets> doubted) {
        Kept kept = new Kept(
                List.of(new Footing.Start(BIN, at(4, offsets), at(3, offsets))),
                9,
                Map.of(),
                List.of(),
                true,
                Map.of(0, 5L));
        Rollback rollback = new Rollback(
                1,
                4,
                new Offsets(5, 6),
                doubted,
                900,
                null,
                List.of(),
                kept,
                new Rollback.Announcement(5, List.of()),
                null,
                null);
        Footing footing = new Footing(
                4,
                List.of(new Footing.Start(BIN, at(2, offsets), at(1, offsets))),
                List.of(7L),
                new Rewinds(List.of(), List.of(rollback)),
                Progress.NONE,
                new Rejections().store());
        return new Resumed(2, footing, offsets, List.of(), offsets);
    }

    private static LaneLedger.Group group(List<Long> offsets) {
        return new LaneLedger.Group(
                BIN,
                new BinStatus(
                        List.of(),
                        4,
                        Map.of(7L, at(1, offsets)),
                        at(2, offsets),
                        at(3, offsets),
                        List.of(at(4, offsets))));
    }

    private static Checkpoint at(long offset, List<Long> sinkOffsets) {
        return new Checkpoint(CheckpointId.ORIGIN, offset, 900, sinkOffsets, List.of());
    }
}
