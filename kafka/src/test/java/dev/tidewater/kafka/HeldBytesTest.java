package dev.tidewater.kafka;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.testing.KnownBug;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.junit.jupiter.api.Test;

/// A bridge has a reader at the head of each partition, so what the budget misses of one, it misses of all.
class HeldBytesTest {
    private static final int VALUE_BYTES = 900_000;

    @Test
    @KnownBug(id = "connectors-5", failsWith = "the bytes that count against the budget")
    void whatAReaderHasDecompressedCounts() {
        MemoryRecords batch =
                MemoryRecords.withRecords(Compression.gzip().build(), new SimpleRecord(new byte[VALUE_BYTES]));
        FetchedRecords records = new FetchedRecords(0, BufferSupplier.NO_CACHING, null);
        records.add(ByteBuffer.wrap(Utils.toArray(batch.buffer())), null);

        assertThat(requireNonNull(records.peek()).value().length()).isEqualTo(VALUE_BYTES);
        assertThat(records.heldBytes())
                .as("the bytes that count against the budget")
                .isGreaterThanOrEqualTo(VALUE_BYTES);
    }
}
