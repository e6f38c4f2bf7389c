package dev.tidewater.core.bin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.core.resize.Annexed;
import dev.tidewater.core.resize.Splice;
import java.util.List;
import org.junit.jupiter.api.Test;

/// The former job had two partitions and four lanes, and had rejected what it could up to offset 10.
class FormerRecordsTest {
    private static final Restoration.Former FORMER =
            new Restoration.Former("in", 0, "former", 0, List.of(10L, 10L, 0L, 0L));

    @Test
    void aLanePassesOverWhatTheFormerJobHasRejected() {
        assertThat(isPassedOver(1, 9)).isTrue();
        assertThat(isPassedOver(1, 10)).isFalse();
    }

    @Test
    void theFormerJobsAnnexSaysNothingOfALaneWithTheSameNumber() {
        assertThat(isPassedOver(3, Splice.SHIFT + 20)).as("before its splice").isFalse();
        assertThat(isPassedOver(3, 0)).as("in the new annex").isFalse();
    }

    private static boolean isPassedOver(int lane, long offset) {
        return new FormerRecords(Annexed.layout(2, 4, FORMER), new LaneId(0, lane))
                .contains(new OneBin.Event(offset, 1, Slice.of(new byte[0]), Slice.of("keyless".getBytes(UTF_8))));
    }
}
