package dev.tidewater.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.log.LogRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.LegacyRecord;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OldFormatsTest {
    @ParameterizedTest
    @CsvSource({"0, none, -1", "0, gzip, -1", "1, none, 1000", "1, gzip, 1000", "0, lz4, -1", "1, snappy, 1000"})
    void theirRecordsKeepTheirOffsetsAndStamps(byte format, String codec, long stampMs) {
        assertThat(read(three(format, codec))).containsExactly("6 " + stampMs + " b", "7 " + stampMs + " c");
    }

    @Test
    void aNegativeStampCountsAsNone() {
        ByteBuffer bytes = ByteBuffer.wrap(three((byte) 1, "none"));
        int size = bytes.limit() / 3;
        int crcAt = size + Records.LOG_OVERHEAD;
        bytes.putLong(crcAt + LegacyRecord.TIMESTAMP_OFFSET, -5);
        bytes.putInt(crcAt, (int) new LegacyRecord(bytes.slice(crcAt, size - Records.LOG_OVERHEAD)).computeChecksum());

        assertThat(read(bytes.array())).containsExactly("6 -1 b", "7 1000 c");
    }

    @Test
    void aBadByteIsStillDamage() {
        byte[] bytes = three((byte) 1, "none");
        bytes[bytes.length - 1] ^= 1;
        assertThatThrownBy(() -> read(bytes)).isInstanceOf(DamagedBatchException.class);
    }

    @ParameterizedTest
    @CsvSource({"0, -1", "1, 1000"})
    void aLargeBatchIsReadPastARecordThatIsTooLarge(byte format, long stampMs) {
        SimpleRecord vast = new SimpleRecord(1_000, new byte[1], new byte[2 * Decompressor.MAX_RECORD_BYTES]);
        SimpleRecord small = new SimpleRecord(1_000, new byte[1], new byte[] {'b'});
        MemoryRecords batch =
                MemoryRecords.withRecords(format, 5L, Compression.of("gzip").build(), vast, small);

        assertThat(read(Utils.toArray(batch.buffer()))).containsExactly("6 " + stampMs + " b");
    }

    private static byte[] three(byte format, String codec) {
        SimpleRecord[] records = "abc"
                .chars()
                .mapToObj(value -> new SimpleRecord(1_000, new byte[1], new byte[] {(byte) value}))
                .toArray(SimpleRecord[]::new);
        return Utils.toArray(
                MemoryRecords.withRecords(format, 5L, Compression.of(codec).build(), records)
                        .buffer());
    }

    /// From offset 6 on.
    private static List<String> read(byte[] fetched) {
        PartitionData answer = new PartitionData().setRecords(MemoryRecords.readableRecords(ByteBuffer.wrap(fetched)));
        OldFormats.convert(answer);
        FetchedRecords records = new FetchedRecords(6, new OpenStreams(), null);
        records.add(((MemoryRecords) answer.records()).buffer(), null);
        List<String> found = new ArrayList<>();
        for (LogRecord record; (record = records.peek()) != null; records.advance()) {
            found.add(record.offset() + " " + record.timestampMs() + " "
                    + new String(record.value().toArray(), UTF_8));
        }
        return found;
    }
}
