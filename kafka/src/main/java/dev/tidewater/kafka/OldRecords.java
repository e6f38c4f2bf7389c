package dev.tidewater.kafka;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.ObjLongConsumer;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.AbstractLegacyRecordBatch;
import org.apache.kafka.common.record.internal.LegacyRecord;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/// The records of one batch in the [OldFormats], one at a time. Kafka's own iterator expands them all at once.
final class OldRecords {
    /// Of a larger record only so much is read, which is still too large to be an event.
    private static final int MOST_READ_BYTES = Decompressor.MAX_RECORD_BYTES + (1 << 10);

    private interface EntryReader {
        void read(long offset, int size, DataInputStream in) throws IOException;
    }

    private final AbstractLegacyRecordBatch batch;
    private final LegacyRecord outer;
    private long expandedBytes;
    private long lastInnerOffset;

    /// It and [#forEach] throw one of Kafka's exceptions if the batch is damaged.
    OldRecords(AbstractLegacyRecordBatch batch) {
        batch.ensureValid();
        this.batch = batch;
        this.outer = batch.outerRecord();
        if (batch.isCompressed()) {
            readEntries((offset, size, in) -> {
                lastInnerOffset = offset;
                expandedBytes += size;
                in.skipNBytes(size);
            });
            require(expandedBytes > 0, "is empty");
        }
    }

    /// 0 unless it is compressed.
    long expandedBytes() {
        return expandedBytes;
    }

    /// Gives each record with its offset.
    void forEach(ObjLongConsumer<SimpleRecord> taker) {
        if (!batch.isCompressed()) {
            taker.accept(new SimpleRecord(stampOf(outer), outer.key(), outer.value()), batch.lastOffset());
            return;
        }
        // Format 1 counts from the batch's start, but some clients have left the batch's own offset at 0.
        long base = outer.magic() == 0 || batch.lastOffset() == 0 ? 0 : batch.lastOffset() - lastInnerOffset;
        require(base >= 0, "ends before its last record");
        readEntries((offset, size, in) -> taker.accept(readRecord(size, in), base + offset));
    }

    private SimpleRecord readRecord(int size, DataInputStream in) throws IOException {
        byte[] bytes = new byte[Math.min(size, MOST_READ_BYTES)];
        in.readFully(bytes);
        in.skipNBytes(size - bytes.length);
        LegacyRecord record = new LegacyRecord(ByteBuffer.wrap(bytes), outer.timestamp(), outer.timestampType());
        require(record.magic() == outer.magic() && record.compressionType().id == 0, "has a record of another kind");
        return bytes.length < size
                ? new SimpleRecord(stampOf(record), bytes)
                : new SimpleRecord(stampOf(record), record.key(), record.value());
    }

    private static long stampOf(LegacyRecord record) {
        return Math.max(RecordBatch.NO_TIMESTAMP, record.timestamp());
    }

    private void readEntries(EntryReader reader) {
        require(!outer.hasNullValue(), "has no value");
        try (DataInputStream in = new DataInputStream(new BufferedInputStream(Compression.of(outer.compressionType())
                .build()
                .wrapForInput(outer.value(), outer.magic(), BufferSupplier.NO_CACHING)))) {
            while (true) {
                byte[] head = in.readNBytes(Records.LOG_OVERHEAD);
                if (head.length == 0) {
                    return;
                }
                require(head.length == Records.LOG_OVERHEAD, "is cut short");
                ByteBuffer fields = ByteBuffer.wrap(head);
                int size = fields.getInt(Records.SIZE_OFFSET);
                require(size >= LegacyRecord.RECORD_OVERHEAD_V0, "has too short a record");
                reader.read(fields.getLong(0), size, in);
            }
        } catch (IOException e) {
            throw new InvalidRecordException("a compressed batch cannot be read", e);
        }
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new InvalidRecordException("a compressed batch " + otherwise);
        }
    }
}
