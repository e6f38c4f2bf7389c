package dev.tidewater.core.worker.cursor;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.bin.Bin;
import dev.tidewater.core.bin.BinRunner;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.state.Prefetcher;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.schedule.Quantum;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Applies a backlog's next events bin by bin, so that a key's state is still in the processor's cache for its next
/// event. The bins go ahead of their cursor as on a [Detour]. The cursor then reads only the records that move its
/// time, and those that their bins had to leave. See `journal/bin-by-bin.md`.
final class BatchRun {
    private static final int FEWEST_RECORDS = 16;
    /// The part of a turn's longest time that a batch is sized to take.
    private static final double PART_OF_TURN = 0.6;

    private final BinRunner runner;
    private final CursorMembers members;
    private final Detour detour;
    private final Quantum quantum;
    private final int bins;

    /// The last batch's offsets, and those among them that the cursor has to read, counted from the first.
    private long from = Long.MIN_VALUE;

    private long to = Long.MIN_VALUE;
    private final BitSet needed = new BitSet();

    /// It shrinks while bins leave much, because of their timers, cold cells or slow calls, and while batches
    /// meet records that no bin may pass.
    private int mostRecords = FEWEST_RECORDS;

    @SuppressWarnings("unused") // Without a place for their results, the compiler would drop the loads.
    private int loaded;

    BatchRun(BinRunner runner, CursorMembers members, Detour detour, Quantum quantum, int bins) {
        this.runner = runner;
        this.members = members;
        this.detour = detour;
        this.quantum = quantum;
        this.bins = bins;
    }

    /// Applies events before `limit`. The reader stands at a plain one that has just been applied, at `timeMs`.
    /// Returns whether it is worth calling again in this turn.
    boolean run(LogReader records, LogRecord applied, long timeMs, long limit) {
        long next = applied.offset() + 1;
        // The rest of the slice is for the timers that the cursor meets as it follows.
        int count = Math.min(mostRecords, quantum.items() - quantum.items() / 32);
        if (next < to || count <= 0) {
            return true;
        }
        double timeUsed = quantum.timeUsed();
        if (timeUsed > PART_OF_TURN / 2) {
            var _ = quantum.spend(quantum.items());
            return false;
        }
        from = next;
        to = next;
        needed.clear();
        EventBatch batch = new EventBatch(applied, timeMs, count);
        Scan scan = new Scan(batch, timeMs, Math.min(limit, next + count));
        records.preview(1 + count, scan);
        boolean isWhole = apply(batch) <= batch.size() / 8 && scan.timeMs != Long.MAX_VALUE;
        long length = to - from;
        double fitting = length * PART_OF_TURN / Math.max(quantum.timeUsed() - timeUsed, Double.MIN_NORMAL);
        mostRecords = (int) Math.max(FEWEST_RECORDS, isWhole ? Math.min(fitting, Math.max(mostRecords, 2 * length)) : count / 2.0);
        return isWhole;
    }

    /// The first offset from one on whose record the cursor has to read.
    long nextNeeded(long offset) {
        if (offset >= to || offset < from) {
            return offset;
        }
        int next = needed.nextSetBit((int) (offset - from));
        return next < 0 ? to : from + next;
    }

    /// For a bin that joins the cursor, and has had none of the batch.
    void forget() {
        to = from;
    }

    /// Classifies each record once, and ends the batch before the first that no bin may pass.
    private final class Scan implements Consumer<LogRecord> {
        private final EventBatch batch;
        private long limit;
        private long timeMs;
        private long stampMs = Long.MIN_VALUE;

        Scan(EventBatch batch, long timeMs, long limit) {
            this.batch = batch;
            this.timeMs = timeMs;
            this.limit = limit;
        }

        @Override
        public void accept(LogRecord record) {
            long offset = record.offset();
            if (offset < from || offset >= limit) {
                return;
            }
            boolean isPlain = runner.isPlain(record);
            if (!(isPlain && offset == to && record.timestampMs() == stampMs && detour.isAlike(record, timeMs))) {
                timeMs = detour.timeAt(record, timeMs);
                if (timeMs == Long.MAX_VALUE) {
                    limit = offset;
                    return;
                }
                stampMs = isPlain ? record.timestampMs() : Long.MIN_VALUE;
                needed.set((int) (offset - from));
            }
            to = offset + 1;
            int bin = isPlain ? runner.binOfPlain(record) : runner.binOf(record);
            if (members.get(bin) == null) {
                return;
            }
            if (isPlain && record.isBare()) {
                batch.add(record, bin, timeMs);
            } else if (!Detour.isTick(record)) {
                batch.addOpaque(record, bin);
            }
        }
    }

    /// Returns how many records are left to the cursor.
    private int apply(EventBatch batch) {
        int[] order = batch.byBin(bins);
        BitSet stopped = new BitSet();
        int left = 0;
        for (int first = 0; first < order.length; first += Prefetcher.MAX_EXPECTED) {
            int count = Math.min(order.length - first, Prefetcher.MAX_EXPECTED);
            expect(batch, order, first, count);
            for (int i = first; i < first + count; i++) {
                int bin = batch.binOf(order[i]);
                if (!batch.show(order[i]) || (left > 0 && stopped.get(bin)) || !apply(holding(bin), batch)) {
                    stopped.set(bin);
                    needed.set((int) (batch.offset() - from));
                    left++;
                }
            }
        }
        return left;
    }

    private boolean apply(Holding holding, EventBatch event) {
        return Detour.hasApplied(holding, event)
                || (quantum.remains() && detour.applyAhead(holding, event, event.timeMs(), true));
    }

    private void expect(EventBatch batch, int[] order, int first, int count) {
        int[] keyHashes = new int[count];
        @Nullable Bin[] theirBins = new Bin[count];
        for (int i = 0; i < count; i++) {
            keyHashes[i] = batch.keyHashOf(order[first + i]);
        }
        for (int i = 0; i < count; i++) {
            loaded += batch.touch(order[first + i]);
        }
        for (int i = 0; i < count; i++) {
            theirBins[i] = CursorMembers.binOf(holding(batch.binOf(order[first + i])));
        }
        runner.expect(theirBins, keyHashes, 0, count);
    }

    private Holding holding(int bin) {
        return requireNonNull(members.get(bin));
    }
}
