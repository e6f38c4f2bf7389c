package dev.tidewater.core.worker.tenure;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.worker.checkpoint.BinLoader;
import dev.tidewater.core.worker.context.ControlAppender;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.holding.Ownership;
import dev.tidewater.core.worker.holding.ReplayCheck;
import dev.tidewater.core.worker.schedule.Share;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// Lets tenures that began while their bins had [OpenSenders] send to the exchanges too. Each waits until those are
/// settled, with a [WitnessScan] if one was fenced, and until its copy has computed what they sent. One that sends
/// early goes
/// through the same steps, so that a difference is still found, and an input can be rejected.
final class ExchangeStarts implements AutoCloseable {
    private final WriterContext context;
    private final LaneId lane;
    private final Stage stage;
    private final LaneLedger ledger;
    private final ControlAppender controls;
    private final BinLoader loader;
    private final LaneHoldings holdings;
    private final CheckAlarms alarms;

    /// What has been done for one tenure.
    private static final class Wait {
        final Ownership tenure;

        /// Where its first check compares it, which the second need not do again.
        final List<Cut.Witness> compared;

        boolean isScanned;

        @Nullable
        ReplayCheck check;

        Wait(Ownership tenure, List<Cut.Witness> compared) {
            this.tenure = tenure;
            this.compared = compared;
        }
    }

    private record Scan(int generation, WitnessScan reading) {}

    private final Map<Integer, Wait> waits = new HashMap<>();

    /// The keys of `waits`.
    private final BitSet waiting = new BitSet();

    /// Those of them that do not send early.
    private final BitSet withholding = new BitSet();

    /// The bins to look at again.
    private final BitSet due = new BitSet();

    private final List<Scan> scans = new ArrayList<>();
    /// By generation, the bins whose scan has yet to begin.
    private final Map<Integer, BitSet> toScan = new TreeMap<>();
    /// Whether a tenure has come since the last turn. They come a few in each, and should share one scan.
    private boolean isGathering;

    ExchangeStarts(
            WriterContext context,
            LaneId lane,
            LaneLedger ledger,
            ControlAppender controls,
            BinLoader loader,
            LaneHoldings holdings) {
        this.context = context;
        this.lane = lane;
        this.stage = context.layout().stage(lane.stage());
        this.ledger = ledger;
        this.controls = controls;
        this.loader = loader;
        this.holdings = holdings;
        this.alarms = new CheckAlarms(holdings.changes);
    }

    /// Takes a bin's next tenure, before that starts.
    void onTenure(int bin, Ownership tenure, List<Cut.Witness> compared) {
        forget(bin);
        if (!tenure.isCompared()) {
            waits.put(bin, new Wait(tenure, compared));
            waiting.set(bin);
            withholding.set(bin, tenure.withholds());
            due.set(bin);
            isGathering = true;
        }
    }

    private void forget(int bin) {
        waits.remove(bin);
        waiting.clear(bin);
        withholding.clear(bin);
    }

    /// Hears that the ledger has changed for a bin.
    void review(int bin) {
        due.set(bin, waiting.get(bin));
    }

    /// Those of some sending bins that send to the exchanges too.
    BinSet started(BinSet sending) {
        return withholding.isEmpty() ? sending : sending.minus(BinSet.copyOf(withholding));
    }

    boolean isIdle() {
        return waits.isEmpty() && toScan.isEmpty() && scans.isEmpty();
    }

    /// Lets up to so many tenures send, and returns whether it got anywhere.
    boolean advance(int mostStarts) {
        for (int bin :
                alarms.takeWoken(context.clock().nowMs(), context.settings().sliceItems())) {
            due.set(bin);
        }
        due.and(waiting);

        int startsLeft = mostStarts;
        for (int bin = due.nextSetBit(0); bin >= 0 && startsLeft > 0; bin = due.nextSetBit(bin + 1)) {
            due.clear(bin);
            startsLeft -= advance(bin, requireNonNull(waits.get(bin))) ? 1 : 0;
        }
        boolean hasBinsToScan = !toScan.isEmpty();
        if (!isGathering) {
            toScan.forEach((generation, bins) -> scans.add(
                    new Scan(generation, new WitnessScan(context, lane, ledger, BinSet.copyOf(bins), generation))));
            toScan.clear();
        }
        isGathering = false;
        if (waits.isEmpty()) {
            alarms.clear();
        }
        for (Scan scan : scans) {
            context.scheduler().submit(Share.LOADS, items -> read(scan, items));
        }
        return startsLeft < mostStarts || hasBinsToScan;
    }

    /// Returns whether the tenure has begun to send.
    private boolean advance(int bin, Wait wait) {
        Holding holding = holdings.get(bin);
        if (holding == null || !wait.tenure.equals(holding.tenure()) || wait.tenure.isStopped()) {
            forget(bin);
            return false;
        }
        if (ledger.openSenders().areSettled(bin)) {
            if (wait.tenure.exchanges() == Ownership.Exchanges.UNKNOWN) {
                wait.tenure.inherit(ledger.lastCut(bin));
            }
            return holding.ownership() != null && tryStart(holding, wait);
        }
        if (!wait.isScanned && !ledger.openSenders().hasAny(bin)) {
            wait.isScanned = true;
            Tenures.dropUncheckable(holding, ledger, loader);
            toScan.computeIfAbsent(wait.tenure.generation, _ -> new BitSet()).set(bin);
        }
        return false;
    }

    private boolean read(Scan scan, int items) {
        WitnessScan reading = scan.reading();
        boolean worked = reading.read(items * SinkScan.RECORDS_PER_ITEM);
        if (!reading.isDone() || !scans.remove(scan)) {
            return worked;
        }
        reading.close();
        List<Cut> cuts = reading.bins.stream()
                .mapToObj(bin -> {
                    Cut cut = ledger.lastCut(bin);
                    return cut.withOutput(cut.ordinals(), cut.digests(), reading.witnessesOf(bin));
                })
                .toList();
        return controls.record(new LedgerRecord.Witnessed(scan.generation(), reading.bins, cuts));
    }

    private boolean tryStart(Holding holding, Wait wait) {
        if (wait.check == null) {
            wait.check = beginCheck(holding, wait);
        }
        ReplayCheck.Verdict verdict = wait.check.judge(holding);
        if (verdict == ReplayCheck.Verdict.PENDING) {
            if (holding.copy() != null) {
                alarms.wakeAt(holding.copy().cursor, wait.check.dueMs(), holding.number);
            }
            return false;
        }
        forget(holding.number);
        if (verdict == ReplayCheck.Verdict.DIFFERENT) {
            wait.tenure.silence(true);
            holding.ownershipChanged();
        } else if (!holding.startExchanges()) {
            loader.load(holding);
        }
        return true;
    }

    private ReplayCheck beginCheck(Holding holding, Wait wait) {
        ReplayCheck check =
                new ReplayCheck(ReplayCheck.placesOf(ledger.lastCut(holding.number), stage.channels(), false).stream()
                        .filter(place -> stage.channels().get(stage.series().channel(place.channel()))
                                        instanceof Channel.Exchange
                                && !wait.compared.contains(place))
                        .toList());
        if (!holding.submitExchangesTo(
                check, ledger.status(holding.number).current().id())) {
            loader.load(holding);
        }
        return check;
    }

    @Override
    public void close() {
        scans.forEach(scan -> scan.reading().close());
    }
}
