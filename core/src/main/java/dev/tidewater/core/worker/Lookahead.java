package dev.tidewater.core.worker;

import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.KeyHash;
import dev.tidewater.core.state.Prefetcher;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/// Tells a [Prefetcher] the keys of a source's next records, a few at a time.
final class Lookahead implements Consumer<LogRecord> {
    private final Prefetcher prefetcher;
    private final IntPredicate isHeld;
    private final int[] keyHashes = new int[Prefetcher.MAX_EXPECTED];
    private int count;
    private long seenThrough = -1;

    /// `isHeld` says whether the records with a key hash will be applied, and not passed over.
    Lookahead(Prefetcher prefetcher, IntPredicate isHeld) {
        this.prefetcher = prefetcher;
        this.isHeld = isHeld;
    }

    /// Looks further if the reader has passed all that was seen. Call [LogReader#peek] afterwards.
    void keepAhead(LogReader records) {
        if (records.position() > seenThrough) {
            count = 0;
            records.preview(keyHashes.length, this);
            prefetcher.expect(keyHashes, count);
        }
    }

    @Override
    public void accept(LogRecord record) {
        int hash = hashOf(record.key());
        if (isHeld.test(hash)) {
            keyHashes[count++] = hash;
        }
        seenThrough = record.offset();
    }

    static int hashOf(Slice key) {
        return KeyHash.of(key.array(), key.offset(), Math.max(key.length(), 0));
    }
}
