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

    /// How many of the batch's offsets can lack a record, as after compaction. A broker itself checks the offsets in a
    /// compressed batch.
    int mostRemoved = Integer.MAX_VALUE;

    @Nullable
    Run next;
    /// Gives the rest of this run's batch.
    @Nullable
    Decompressor rest;
    /// What gave this run's records, if they were compressed.
    @Nullable
    Decompressor source;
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

    /// The empty run that stands for the whole batch again, in place of this one, which `batch` gave.
    Run compressedAgain(Decompressor batch) {
        batch.rewind();
        Run whole = new Run(NONE, 0, 0, baseOffset, timeMs, stampedByBroker);
        whole.rest = batch;
        whole.next = next;
        while (whole.next != null && batch.equals(whole.next.source)) {
            whole.next = whole.next.next;
        }
        return whole;
    }

    /// The next run, decompressed if need be, or null if none has been fetched.
    @Nullable
    Run following() {
        Decompressor batch = rest;
        if (batch != null) {
            byte[] records = batch.nextRecords();
            Run inserted = new Run(records, 0, records.length, baseOffset, timeMs, stampedByBroker);
            inserted.source = batch;
            inserted.rest = batch.hasMore() ? batch : null;
            inserted.next = next;
            next = inserted;
            rest = null;
        }
        return next;
    }
}
