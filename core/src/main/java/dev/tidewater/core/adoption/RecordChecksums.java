package dev.tidewater.core.adoption;

import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.log.LogRecord;

/// Sums up some staged records of rising offsets, or their copies.
final class RecordChecksums {
    private static final long MIXER = 0x9e3779b97f4a7c15L;

    /// The staged offset of the last record, or -1.
    long offset = -1;

    /// Of the last record.
    long last;

    long all;

    void add(long stagedOffset, LogRecord record) {
        int keyHash = record.keyHash();
        var value = record.value();
        int valueHash = KeyHash.of(value.array(), value.offset(), value.length());
        offset = stagedOffset;
        last = (stagedOffset * MIXER + keyHash) * MIXER + valueHash;
        all = Long.rotateLeft(all, 1) * MIXER + last;
    }
}
