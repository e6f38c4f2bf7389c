package dev.tidewater.core.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.model.Json;
import dev.tidewater.core.wire.OutputPosition;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RewindsTest {
    /// As release 0.4.0 stored a loss of a bridge's copies, and then one of output.
    private static final String FOURTH_FORMAT = """
            {"all":[{"partition":0,"offset":10,"generation":10002,"survivedMs":500,"passedTo":14},
            {"partition":-1,"offset":7,"generation":20003,"survivedMs":0,"sink":1}]}""";

    private final Rewinds old = Json.read(FOURTH_FORMAT.getBytes(UTF_8), Rewinds.class);

    @Test
    void thoseOfTheFourthFormatAreStoredAsTheyWere() {
        assertThat(new String(Json.write(old), UTF_8)).isEqualToIgnoringNewLines(FOURTH_FORMAT);
    }

    @Test
    void theyHoldAlsoAfterALaterRollback() {
        for (Rewinds rewinds : List.of(old, old.plus(rollback(3, 20, 30)))) {
            assertThat(passed(rewinds, 20)).containsExactly(10L, 11L, 12L, 13L);
            assertThat(rewinds.originOffset(0, 9)).isEqualTo(9);
            assertThat(rewinds.originOffset(0, 10)).isEqualTo(10 + (1L << 48));
            assertThat(rewinds.vouchesFor(0, sentAt(499), 1, 6)).isTrue();
            assertThat(rewinds.vouchesFor(0, sentAt(500), 1, 6)).isFalse();
            assertThat(rewinds.vouchesFor(0, sentAt(499), 1, 7)).isFalse();
        }
    }

    @Test
    void newRecordsCountAtOffsetsThatAnEarlierRollbackPassedOver() {
        Rewinds rewinds = Rewinds.NONE.plus(rollback(1, 5, 10)).plus(rollback(2, 4, 7));

        assertThat(passed(rewinds, 12)).containsExactly(4L, 5L, 6L);
    }

    private static LongStream passed(Rewinds rewinds, long end) {
        return LongStream.range(0, end).filter(offset -> rewinds.passesOver(0, offset));
    }

    private static Rollback rollback(int number, long from, long to) {
        return new Rollback(
                number,
                30_000,
                new Offsets(from, to),
                List.of(new Offsets(0, 0), new Offsets(0, 0)),
                0,
                null,
                List.of(),
                null,
                null,
                null,
                null);
    }

    private static OutputPosition sentAt(long timeMs) {
        return new OutputPosition(0, 0, 2, 0, timeMs, 1);
    }
}
