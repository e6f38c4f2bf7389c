package dev.tidewater.core.worker.cursor;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.bin.Bin;
import dev.tidewater.core.bridge.LaneReaders;
import dev.tidewater.core.input.InputRecord;
import dev.tidewater.core.input.LaneInput;
import dev.tidewater.core.ledger.Announcements;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.core.worker.schedule.Quantum;
import org.jspecify.annotations.Nullable;

/// Has a housekeeping bin forward the misplaced records before its checkpoint once more, after a loss that may have
/// taken their copies. See [Checkpoint#forwardsFrom].
///
/// A copy follows from its original alone, so the bin's state plays no part. The bin's cursor stands still meanwhile,
/// and its next checkpoint ends the duty.
final class Reforwarding implements AutoCloseable {
    private final WriterContext context;

    private final LaneInput input;
    private final Checkpoint start;
    private final Quantum quantum;
    private final Upgrades upgrades;
    private final Announcements announcements;
    /// The cursor's. The lane may no longer hold their records.
    private final Upgrades later;

    private final Stamps stamps;
    private final LogReader records;
    private final InputRecord inHand;
    private long largestMs;

    Reforwarding(WriterContext context, LaneId lane, LaneInput input, Upgrades later, Checkpoint start) {
        Checkpoint from = requireNonNull(start.forwardsFrom());
        this.context = context;
        this.inHand = input.newRecord();
        this.input = input;
        this.later = later;
        this.start = start;
        this.quantum = context.scheduler().quantum();
        this.upgrades = new Upgrades(context, input, from.versions());
        this.announcements = new Announcements(input.rewinds());
        this.stamps = new Stamps(context, lane, input, quantum, from.distrustsStamps());
        this.records = LaneReaders.open(
                context.log(), context.layout(), context.signer(), lane, input.rewinds(), from.offset(), null);
        this.largestMs = from.latestMs();
    }

    /// Goes through up to so many records, and returns whether it got anywhere.
    boolean advance(Bin bin, int items) {
        quantum.grant(items);
        for (LogRecord record; quantum.remains() && (record = next()) != null && forward(bin, record); ) {
            quantum.spendOnPassing(record);
            records.advance();
        }
        return quantum.isUsed();
    }

    private @Nullable LogRecord next() {
        LogRecord record = isDone() || !hasCode() ? null : records.peek();
        if (record == null || stamps.passes(record, largestMs, context.presentMs())) {
            return record;
        }
        return stamps.dated(record, largestMs, input.runner.rulesAt(largestMs));
    }

    private boolean forward(Bin bin, LogRecord record) {
        for (JobVersion lost; (lost = announcements.pollBefore(record.offset())) != null; ) {
            upgrades.add(input.runner.timed(lost.notBefore(largestMs + 1), largestMs));
        }
        Control control = input.classify(record, inHand).control();
        largestMs = Math.max(
                largestMs, control instanceof Control.Frontier(long passedMs) ? passedMs - 1 : record.timestampMs());
        if (control == null) {
            return hasCode() && input.forwarder.forwardAgain(bin, inHand, largestMs, start);
        }
        if (control instanceof Control.Upgrade(JobVersion version)) {
            upgrades.add(input.runner.timed(version.notBefore(largestMs + 1), largestMs));
        }
        stamps.onApplied(control, record);
        return true;
    }

    private boolean hasCode() {
        return later.isLoadedThrough(Long.MAX_VALUE) && upgrades.isLoadedThrough(largestMs);
    }

    boolean isDone() {
        LogRecord record = records.peek();
        return (record == null ? records.position() : record.offset()) >= start.offset();
    }

    @Override
    public void close() {
        records.close();
        stamps.close();
    }
}
