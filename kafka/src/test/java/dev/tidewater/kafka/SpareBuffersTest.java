package dev.tidewater.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.ByteWriter;
import org.junit.jupiter.api.Test;

class SpareBuffersTest {
    private static final int FULL = OutgoingBatch.FULL_BYTES;

    private final SpareBuffers buffers = new SpareBuffers(2 * FULL);

    @Test
    void aSmallBatchLeavesALargeBufferForAFullOne() {
        ByteWriter large = buffers.take(FULL);
        assertThat(large.array().length).isGreaterThanOrEqualTo(FULL);
        buffers.give(large);

        assertThat(buffers.take(100)).isNotSameAs(large);
        assertThat(buffers.take(FULL)).isSameAs(large);
    }

    @Test
    void itKeepsNoMoreThanItsLimit() {
        ByteWriter kept = buffers.take(FULL);
        ByteWriter dropped = buffers.take(FULL);
        buffers.give(kept);
        buffers.give(dropped);

        assertThat(buffers.take(FULL)).isSameAs(kept);
        assertThat(buffers.take(FULL)).isNotSameAs(dropped);
    }
}
