package dev.tidewater.kafka;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.ByteWriter;
import java.nio.ByteBuffer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.AbstractLegacyRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/// Brokers before Kafka 0.11 wrote formats 0 and 1, and later ones hand those out as they are. A bridged topic can
/// still hold some.
final class OldFormats {
    /// What is left of a fetch after so much has been converted is fetched again.
    private static final int ENOUGH_BYTES = 1 << 20;

    /// One batch in today's format. A large one is compressed again, so that a [Decompressor] reads it in pieces.
    private static final class Conversion {
        private final boolean isLarge;
        private @Nullable MemoryRecordsBuilder builder;

        Conversion(OldRecords records) {
            isLarge = records.expandedBytes() > Decompressor.MAX_RECORD_BYTES;
            records.forEach(this::append);
        }

        private void append(SimpleRecord record, long offset) {
            if (builder == null) {
                builder = MemoryRecords.builder(
                        ByteBuffer.allocate(BatchFormat.RECORDS),
                        isLarge ? Compression.gzip().level(1).build() : Compression.NONE,
                        TimestampType.CREATE_TIME,
                        offset);
            }
            builder.appendWithOffset(offset, record);
        }

        byte[] bytes() {
            byte[] batch = Utils.toArray(requireNonNull(builder).build().buffer());
            if (isLarge) {
                BatchHeaders.markRewritten(batch); // Another machine or release may compress it to other bytes.
            }
            return batch;
        }
    }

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
            if (!(batch instanceof AbstractLegacyRecordBatch old) || out.length() >= ENOUGH_BYTES) {
                break;
            }
            out.putBytes(new Conversion(new OldRecords(old)).bytes());
        }
        return MemoryRecords.readableRecords(ByteBuffer.wrap(out.toArray()));
    }
}
