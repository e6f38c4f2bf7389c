package dev.tidewater.core.worker.cursor;

import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.state.Prefetcher;
import java.util.function.Consumer;
import java.util.function.Predicate;

/// Tells a [Prefetcher] the keys of a source's next records, a few at a time.
final class Lookahead implements Consumer<LogRecord> {
    static final int MAX_RECORDS = 1024;

    private static final int USUAL_RECORDS = 4 * Prefetcher.MAX_EXPECTED;

    private final Prefetcher prefetcher;
    private final Predicate<LogRecord> isHeld;
    private final int[] keyHashes = new int[MAX_RECORDS];
    private final long[] offsets = new long[MAX_RECORDS];
    private int count;
    private int told;
    private long seenThrough = Offsets.BEFORE_ALL;

    /// `isHeld` says whether a record will be applied, and not passed over.
    Lookahead(Prefetcher prefetcher, Predicate<LogRecord> isHeld) {
        this.prefetcher = prefetcher;
        this.isHeld = isHeld;
    }

    /// Prepares for the reader's next record. Call [LogReader#peek] afterwards.
    void keepAhead(LogReader records) {
        if (records.position() > seenThrough) {
            scan(records, USUAL_RECORDS);
        }
        reach(records.position());
    }

    /// Notes the keys of up to `limit` records, in place of those that it had.
    void scan(LogReader records, int limit) {
        count = 0;
        told = 0;
        records.preview(limit, this);
    }

    /// Prepares for the scanned record at this offset.
    void reach(long offset) {
        if (told < count && offset >= offsets[told]) {
            int next = Math.min(count - told, Prefetcher.MAX_EXPECTED);
            prefetcher.expect(keyHashes, told, next);
            told += next;
        }
    }

    @Override
    public void accept(LogRecord record) {
        int hash = record.keyHash();
        seenThrough = record.offset();
        if (isHeld.test(record)) {
            offsets[count] = seenThrough;
            keyHashes[count++] = hash;
        }
    }
}
