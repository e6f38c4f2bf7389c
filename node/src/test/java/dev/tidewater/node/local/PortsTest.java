package dev.tidewater.node.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PortsTest {
    /// Another process takes a block if it can bind all of it, as it could while a cluster has yet to start or is down.
    @Test
    void aChosenBlockDoesNotLookFreeThoughNoNodeRuns() {
        int base = Ports.free().base();
        assertThat(IntStream.range(base, base + 100).filter(port -> !Ports.isFree(port)))
                .containsExactly(base + 99);
    }
}
