package dev.tidewater.kafka;

import dev.tidewater.api.ByteWriter;
import java.nio.ByteBuffer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;

/// Brokers before Kafka 0.11 wrote formats 0 and 1, and later ones hand those out as they are. A bridged topic can
/// still hold some.
final class OldFormats {
    /// What is left of a fetch after so much has been converted is fetched again.
    private static final int ENOUGH_BYTES = 1 << 20;

    private OldFormats() {}

    /// Replaces an answer's records by their first batches in today's format, if those have an old one.
    static void convert(PartitionData answer) {
        if (answer.records() instanceof MemoryRecords fetched && beginsWithOld(fetched.buffer())) {
            try {
                answer.setRecords(converted(fetched));
            } catch (KafkaException _) {
                // It is damage, which the reader reports.
            }
        }
    }

    private static boolean beginsWithOld(ByteBuffer bytes) {
        return bytes.remaining() > BatchFormat.MAGIC
                && Byte.toUnsignedInt(bytes.get(bytes.position() + BatchFormat.MAGIC)) < BatchFormat.VERSION;
    }

    /// Each batch stays one, so that its landmark is the same wherever a fetch begins.
    private static MemoryRecords converted(MemoryRecords fetched) {
        ByteWriter out = new ByteWriter();
        for (RecordBatch batch : fetched.batches()) {
            if (batch.magic() == BatchFormat.VERSION || out.length() >= ENOUGH_BYTES) {
                break;
            }
            batch.ensureValid();
            try (MemoryRecordsBuilder builder = MemoryRecords.builder(
                    ByteBuffer.allocate(BatchFormat.RECORDS + batch.sizeInBytes()),
                    Compression.NONE,
                    TimestampType.CREATE_TIME,
                    batch.baseOffset())) {
                for (Record record : batch) {
                    long stampMs = Math.max(RecordBatch.NO_TIMESTAMP, record.timestamp());
                    builder.appendWithOffset(record.offset(), stampMs, record.key(), record.value());
                }
                out.putBytes(Utils.toArray(builder.build().buffer()));
            }
        }
        return MemoryRecords.readableRecords(ByteBuffer.wrap(out.toArray()));
    }
}
