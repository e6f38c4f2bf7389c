package dev.tidewater.broker;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.jspecify.annotations.Nullable;

/// Reads record batches as Kafka stores them, from a file or a peer.
final class Batches implements Closeable {
    /// More than Kafka takes in one request. A damaged length must not fill the heap.
    private static final int MOST_BYTES = 128 << 20;

    private final InputStream in;

    Batches(InputStream in) {
        this.in = new BufferedInputStream(in, 1 << 16);
    }

    /// Returns null at the end, and at a batch that is torn or damaged, which is where Kafka too would cut the log.
    @Nullable
    MemoryRecords next() throws IOException {
        byte[] head = in.readNBytes(Records.LOG_OVERHEAD);
        int size =
                head.length < Records.LOG_OVERHEAD ? 0 : ByteBuffer.wrap(head).getInt(Records.SIZE_OFFSET);
        if (size < DefaultRecordBatch.RECORD_BATCH_OVERHEAD - Records.LOG_OVERHEAD || size > MOST_BYTES) {
            return null;
        }
        byte[] body = in.readNBytes(size);
        ByteBuffer whole = ByteBuffer.allocate(head.length + body.length)
                .put(head)
                .put(body)
                .flip();
        if (body.length < size || whole.get(Records.MAGIC_OFFSET) != RecordBatch.MAGIC_VALUE_V2) {
            return null;
        }
        MemoryRecords one = MemoryRecords.readableRecords(whole);
        return one.firstBatch().isValid() ? one : null;
    }

    @Override
    public void close() throws IOException {
        in.close();
    }
}
