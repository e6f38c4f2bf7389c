package dev.tidewater.kafka;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.LogRecord;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// A bridge has a reader at the head of each partition, so what the budget misses of one, it misses of all.
class HeldBytesTest {
    private static final int VALUE_BYTES = 900_000;

    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void aReaderThatDropsWhatItHasDecompressedGoesOnWhereItWas(CompressionType type) {
        FetchedRecords records = new FetchedRecords(0, new OpenStreams(), null);
        for (int first : new int[] {0, 10}) {
            SimpleRecord[] batch = IntStream.range(first, first + 10)
                    .mapToObj(i -> new SimpleRecord(i, new byte[50_000 + i]))
                    .toArray(SimpleRecord[]::new);
            records.add(
                    ByteBuffer.wrap(Utils.toArray(MemoryRecords.withRecords(
                                    (long) first, Compression.of(type).build(), batch)
                            .buffer())),
                    null);
        }

        for (int i = 0; i < 20; i++, records.advance()) {
            records.preview(i % 8, _ -> {});
            records.dropDecompressed();
            assertThat(records.decompressedBytes()).isZero();
            LogRecord record = requireNonNull(records.peek());
            assertThat(List.of(
                            record.offset(),
                            record.timestampMs(),
                            record.value().length() - 50_000L))
                    .containsOnly((long) i);
        }
        assertThat(records.peek()).isNull();
        assertThat(records.heldBytes()).isZero();
    }

    @Test
    void whatAReaderHasDecompressedCounts() {
        MemoryRecords batch =
                MemoryRecords.withRecords(Compression.gzip().build(), new SimpleRecord(new byte[VALUE_BYTES]));
        FetchedRecords records = new FetchedRecords(0, new OpenStreams(), null);
        records.add(ByteBuffer.wrap(Utils.toArray(batch.buffer())), null);

        assertThat(requireNonNull(records.peek()).value().length()).isEqualTo(VALUE_BYTES);
        assertThat(records.heldBytes())
                .as("the bytes that count against the budget")
                .isGreaterThanOrEqualTo(VALUE_BYTES);
    }

    @ParameterizedTest
    @EnumSource(value = CompressionType.class, names = "NONE", mode = EnumSource.Mode.EXCLUDE)
    void readersThatTakeTurnsKeepFewStreamsOpenAndMissNothing(CompressionType type) {
        SimpleRecord[] batch = IntStream.range(0, 9)
                .mapToObj(i -> new SimpleRecord(i, new byte[70_000 + i]))
                .toArray(SimpleRecord[]::new);
        byte[] fetched = Utils.toArray(
                MemoryRecords.withRecords(Compression.of(type).build(), batch).buffer());
        OpenStreams streams = new OpenStreams();
        List<FetchedRecords> readers = IntStream.range(0, 128)
                .mapToObj(_ -> new FetchedRecords(0, streams, null))
                .toList();
        readers.forEach(reader -> reader.add(ByteBuffer.wrap(fetched), null));
        for (int i = 0; i < batch.length; i++) {
            for (FetchedRecords reader : readers) {
                assertThat(requireNonNull(reader.peek()).value().length()).isEqualTo(70_000 + i);
                reader.advance();
                assertThat(streams.count()).isLessThanOrEqualTo(64);
            }
        }
        assertThat(streams.count()).isZero();
    }
}
