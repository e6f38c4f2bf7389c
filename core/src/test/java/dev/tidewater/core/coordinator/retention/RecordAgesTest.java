package dev.tidewater.core.coordinator.retention;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.Moment;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Formats;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RecordAgesTest {
    private static final Partition LANE = new Partition("in", 0);
    private static final Duration HOUR = Duration.ofHours(1);
    private static final long DAY_MS = Duration.ofDays(1).toMillis();

    /// A record comes every second, so its offset says when.
    @Test
    void recordsExpireSoonAfterTheirRetentionAndNeverBefore() {
        RecordAges ages = new RecordAges(0, Map.of());
        for (long second = 0; second < 20_000; second += 15) {
            ages = ages.olderBy(15_000).withEnds("in", List.of(second), HOUR);

            assertThat(ages.expiredBefore("in", HOUR).getOrDefault(LANE, 0L))
                    .isBetween(Math.max(0, second - 3_750), Math.max(0, second - 3_600));
            assertThat(ages.notes().get("in")).hasSizeLessThan(35);
        }
    }

    @Test
    void aLongerRetentionHoldsAtOnce() {
        RecordAges ages =
                new RecordAges(0, Map.of()).withEnds("in", List.of(7L), HOUR).olderBy(DAY_MS);

        assertThat(ages.expiredBefore("in", HOUR)).containsEntry(LANE, 7L);
        assertThat(ages.expiredBefore("in", Duration.ofDays(2))).isEmpty();
    }

    @Test
    void neitherClockAloneAgesARecord() {
        Round first = round(0, 0);

        assertThat(round(15_000, 8 * DAY_MS).provenSinceMs(first)).isEqualTo(15_000);
        assertThat(round(8 * DAY_MS, 15_000).provenSinceMs(first)).isEqualTo(15_000);
        assertThat(round(15_000, -DAY_MS).provenSinceMs(first)).isZero();
    }

    private static Round round(long awakeMs, long wallMs) {
        return new Round(1, Formats.NEWEST, 0, new Moment(awakeMs * 1_000_000, wallMs));
    }
}
