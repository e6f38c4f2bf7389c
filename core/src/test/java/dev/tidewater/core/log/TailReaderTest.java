package dev.tidewater.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TailReaderTest {
    @Test
    void itReadsWhatADeposedLeaderLacks() {
        List<Long> offsets = new ArrayList<>();
        try (TailReader tail =
                new TailReader(DeposedLog.create(), DeposedLog.PARTITION, 0, record -> offsets.add(record.offset()))) {
            while (!tail.isDone()) {
                assertThat(tail.advance(10)).isTrue();
            }
        }
        assertThat(offsets).containsExactly(0L, 1L, 2L);
    }
}
