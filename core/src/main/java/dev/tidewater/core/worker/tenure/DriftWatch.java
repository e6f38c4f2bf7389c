package dev.tidewater.core.worker.tenure;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Marks;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.worker.context.ControlAppender;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.core.worker.holding.Agreement;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.output.RecentDigests;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Compares the bins that a writer follows with their owners' marks, so that a job that is not deterministic is named
/// before a takeover depends on it. See `journal/comparing-standbys.md`.
final class DriftWatch {
    private static final Logger LOG = LoggerFactory.getLogger(DriftWatch.class);
    private static final long LOOK_MS = 250;
    /// An owner's digests are kept for only so many records.
    private static final long COMPARE_MS = 20;

    private final WriterContext context;
    private final LaneId lane;
    private final List<Channel> channels;
    private final LaneLedger ledger;
    private final ControlAppender controls;
    private final LaneHoldings holdings;

    /// The bins whose copies were short of a mark.
    private final BitSet pending = new BitSet();

    private final BitSet drifted = new BitSet();

    /// The bins for which a standby has hedged other records than this writer's copies have computed.
    private final BitSet contradicted = new BitSet();

    private final HedgeCheck hedges;
    private long lookedMs = Long.MIN_VALUE / 2;
    private long comparedMs = Long.MIN_VALUE / 2;
    private boolean hasRecorded;

    DriftWatch(
            WriterContext context,
            LaneId lane,
            LaneLedger ledger,
            ControlAppender controls,
            LaneHoldings holdings,
            RecentDigests sent) {
        this.hedges = new HedgeCheck(holdings, sent, contradicted::set);
        this.context = context;
        this.lane = lane;
        this.channels = context.layout().stage(lane.stage()).channels();
        this.ledger = ledger;
        this.controls = controls;
        this.holdings = holdings;
    }

    /// It comes before the bins drop the output that the mark counts.
    void onMarked(BinSet bins) {
        for (int bin = bins.firstFrom(0); bin >= 0; bin = bins.firstFrom(bin + 1)) {
            Holding holding = holdings.get(bin);
            if (holding != null && holding.tenure() == null && isComparable(bin)) {
                holding.compareWithMark(ledger.marks().cut(bin), channels);
                review(bin);
            }
        }
    }

    void onHedged(LedgerRecord.Hedged hedged) {
        if (hedged.writer() != context.writer().id()) {
            hedges.onHedged(hedged);
        }
    }

    /// After a migration, the same records can have another digest.
    private boolean isComparable(int bin) {
        Marks marks = ledger.marks();
        return marks.place(bin) != null && !context.layout().spec().mayBeRecoded(marks.timeMs(bin));
    }

    /// Judges the copies that have reached their marks since, and has the ledger remember any drift.
    void advance() {
        long nowMs = context.clock().nowMs();
        if (nowMs - comparedMs >= COMPARE_MS) {
            comparedMs = nowMs;
            hedges.advance();
        }
        if (nowMs - lookedMs < LOOK_MS) {
            return;
        }
        lookedMs = nowMs;
        BinSet.copyOf(pending).union(BinSet.copyOf(drifted)).stream().forEach(this::review);
        int first = Math.max(drifted.nextSetBit(0), contradicted.nextSetBit(0));
        first = first < 0 ? holdings.firstDiverged() : first;
        if (first >= 0 && !hasRecorded && !ledger.hasDrifted() && ledger.format() >= Formats.SEVENTH) {
            LOG.warn("Two copies of bin {} of lane {} have computed different output", first, lane);
            hasRecorded = controls.record(new LedgerRecord.Drifted(first));
        }
    }

    private void review(int bin) {
        Holding holding = holdings.get(bin);
        drifted.set(bin, holding != null && holding.agreement() == Agreement.DRIFTED);
        pending.set(bin, holding != null && holding.awaitsMark());
    }

    /// It names no bins as held up, since their owners go on.
    Stream<WorkerMessage.Problem> problems() {
        return Stream.concat(
                problemOf(drifted, "their owners. A failure or a move may stop those bins"),
                problemOf(contradicted, "a standby has sent to a later stage, which may now have some of both"));
    }

    private Stream<WorkerMessage.Problem> problemOf(BitSet bins, String others) {
        if (bins.isEmpty()) {
            return Stream.empty();
        }
        Stage stage = context.layout().stage(lane.stage());
        String text =
                ("the job is not deterministic, or a machine is faulty: the copies of %d bins here, such as bin %d of"
                                + " stage %d, have computed other output than %s")
                        .formatted(
                                bins.cardinality(),
                                stage.binNumber(lane.index(), bins.nextSetBit(0)),
                                lane.stage(),
                                others);
        return Stream.of(new WorkerMessage.Problem(lane, BinSet.EMPTY, text));
    }
}
