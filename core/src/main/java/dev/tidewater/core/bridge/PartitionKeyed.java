package dev.tidewater.core.bridge;

import dev.tidewater.api.Codecs;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.log.ForwardingRecord;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Slice;
import dev.tidewater.internal.graph.PartitionKeys;

/// A bridged record with one of the [PartitionKeys] in place of its own key.
public record PartitionKeyed(LogRecord record, Slice key) implements ForwardingRecord {
    /// One whose contents were too large to read stays without a key, and is rejected.
    public static LogRecord of(LogRecord record, int partition) {
        return Copies.isUnread(record)
                ? record
                : new PartitionKeyed(record, Slice.of(Codecs.encode(PartitionKeys.CODEC, partition)));
    }

    @Override
    public int keyHash() {
        return KeyHash.of(key.array(), key.offset(), key.length());
    }

    @Override
    public long timestampMs() {
        return record.timestampMs();
    }

    @Override
    public boolean isStampedByBroker() {
        return record.isStampedByBroker();
    }
}
