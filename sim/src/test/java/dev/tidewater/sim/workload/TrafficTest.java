package dev.tidewater.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.bridge.Leftovers;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class TrafficTest {
    private static final byte[] KEY = {1};
    private static final Partition OUTSIDE = new Partition("outside", 0);

    @Test
    void randomBytesNeverPassForAnotherJobsCopy() {
        byte[] wellFormed = HexFormat.of().parseHex("01020304" + "ab".repeat(16));
        assertThat(kindOf(wellFormed)).isEqualTo(Leftovers.Kind.BRIDGES_COPY);

        assertThat(kindOf(Traffic.malformed(wellFormed))).isEqualTo(Leftovers.Kind.EVENT);
    }

    private static Leftovers.Kind kindOf(byte[] header) {
        return Leftovers.kindOf(Slice.of(header), Slice.of(KEY), OUTSIDE, 1);
    }
}
