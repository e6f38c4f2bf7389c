package dev.tidewater.core.worker.tenure;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.worker.context.ControlAppender;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.core.worker.holding.BinChanges;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.holding.Ownership;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Records that a writer's bins have sent nothing while they load, replay or are stopped. Such bins get neither
/// marks nor checkpoints, so a takeover would otherwise need all that others have appended to their sinks
/// meanwhile.
final class Stillness {
    private static final int MARKS_PER_LOOK = 5;

    private final WriterContext context;
    private final List<Partition> sinks;
    private final LaneLedger ledger;
    private final ControlAppender controls;
    private final LaneHoldings holdings;
    /// The bins that have not been found to be sending or following since they last changed.
    private final BitSet unsettled;

    private long lookedMs;
    /// They are asked for before the bins are looked at, so that no later output can lie before them.
    private @Nullable CompletableFuture<List<Long>> sinkEnds;

    Stillness(
            WriterContext context,
            List<Partition> sinks,
            LaneLedger ledger,
            ControlAppender controls,
            LaneHoldings holdings) {
        this.holdings = holdings;
        this.unsettled = holdings.changes.watch(BinChanges.Kind.HOLDING);
        this.context = context;
        this.sinks = sinks;
        this.ledger = ledger;
        this.controls = controls;
        this.lookedMs = context.clock().nowMs();
    }

    void advance() {
        if (sinkEnds != null && sinkEnds.isDone()) {
            if (!sinkEnds.isCompletedExceptionally()) {
                record(sinkEnds.resultNow());
            }
            sinkEnds = null;
        }
        long nowMs = context.clock().nowMs();
        if (sinkEnds == null
                && nowMs - lookedMs >= MARKS_PER_LOOK * context.settings().markMs()) {
            lookedMs = nowMs;
            if (unsettled().anyMatch(this::isStill)) {
                sinkEnds = context.log().endOffsets(sinks);
            }
        }
    }

    private Stream<Holding> unsettled() {
        IntStream.of(unsettled.stream().toArray()).forEach(this::review);
        return unsettled.stream().mapToObj(bin -> requireNonNull(holdings.get(bin)));
    }

    /// Looks at a bin now, while it is in the processor's cache, which spares the next look at all that have changed.
    void review(int bin) {
        Holding holding = holdings.get(bin);
        if (holding == null
                || !holding.isAssigned()
                || (isLevel(holding)
                        && ledger.status(bin).newestGeneration() == requireNonNull(holding.ownership()).generation)) {
            unsettled.clear(bin);
        }
    }

    private static boolean isLevel(Holding holding) {
        return holding.ownership() != null
                && holding.copy() != null
                && holding.ownership().isLevelWith(holding.copy());
    }

    private void record(List<Long> ends) {
        BinSet bins = BinSet.of(unsettled()
                .filter(this::isStill)
                .mapToInt(holding -> holding.number)
                .filter(bin -> !ledger.lastCut(bin).scannedFrom(ends).equals(ledger.lastCut(bin))));
        if (!bins.isEmpty()) {
            controls.record(new LedgerRecord.Still(context.writer().id(), ledger.generation(), bins, ends));
        }
    }

    /// Whether it is not sending, though it has the right to, and the ledger counts all that it has sent.
    private boolean isStill(Holding holding) {
        Ownership own = holding.ownership();
        if (!holding.isAssigned() || isLevel(holding)) {
            return false;
        }
        int bin = holding.number;
        Tenure head = ledger.status(bin).head();
        Cut cut = ledger.cut(bin);
        return head != null
                && head.writer().id() == context.writer().id()
                && cut != null
                && (own == null
                        || ledger.marks()
                                .series()
                                .inSinks()
                                .allMatch(series -> own.sent(series)
                                        <= Math.max(
                                                cut.ordinals().get(series),
                                                ledger.marks().records(bin, series))));
    }
}
