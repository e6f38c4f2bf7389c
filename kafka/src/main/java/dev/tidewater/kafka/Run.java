package dev.tidewater.kafka;

import org.jspecify.annotations.Nullable;

/// Whole, uncompressed records of one batch, as a link in the list of what a reader has fetched.
///
/// A compressed batch enters the list as an empty run, and grows the runs that hold its records as they are reached.
/// Each fetch ends with an empty run too, which says where the fetch ended.
final class Run {
    private static final byte[] NONE = {};

    final byte[] bytes;
    final int start;
    final int end;
    final long baseOffset;
    final long timeMs;
    /// If so, all records have the batch's time, whatever their own deltas say.
    final boolean stampedByBroker;

    @Nullable
    Run next;
    /// Gives the rest of this run's batch.
    @Nullable
    Decompressor rest;
    /// If this run ends a fetch, how much memory the fetch holds, and otherwise 0. Its end is then `baseOffset`.
    int fetchBytes;

    Run(byte[] bytes, int start, int end, long baseOffset, long timeMs, boolean stampedByBroker) {
        this.bytes = bytes;
        this.start = start;
        this.end = end;
        this.baseOffset = baseOffset;
        this.timeMs = timeMs;
        this.stampedByBroker = stampedByBroker;
    }

    static Run empty(long offset) {
        return new Run(NONE, 0, 0, offset, 0, false);
    }

    /// The next run, decompressed if need be, or null if none has been fetched.
    @Nullable
    Run following() {
        Decompressor source = rest;
        if (source != null) {
            byte[] records = source.nextRecords();
            Run inserted = new Run(records, 0, records.length, baseOffset, timeMs, stampedByBroker);
            inserted.rest = source.hasMore() ? source : null;
            inserted.next = next;
            next = inserted;
            rest = null;
        }
        return next;
    }
}
