package dev.tidewater.core.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Headers;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.bin.OneBin;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.core.model.Splice;
import dev.tidewater.core.resize.Annexed;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.Signer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// The former job had two partitions and four lanes, and had rejected what it could up to offset 10.
class FormerRecordsTest {
    private static final Restoration.Former FORMER =
            new Restoration.Former("in", 0, "former", 0, List.of(10L, 10L, 0L, 0L), false);
    private static final Slice TEXT = Slice.of("text".getBytes(UTF_8));

    private record Copy(long offset, long timestampMs, Slice key, Slice value, Slice origin) implements LogRecord {
        @Override
        public @Nullable Slice header(byte[] name) {
            return new String(name, UTF_8).equals(Origin.HEADER) ? origin : null;
        }

        @Override
        public Headers headers() {
            return Headers.NONE;
        }
    }

    @Test
    void aLanePassesOverWhatTheFormerJobHasRejected() {
        assertThat(isPassedOver(1, 9)).isTrue();
        assertThat(isPassedOver(1, 10)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andAMisplacedKeyThatCannotBeReadUnlessThatJobForwardedIt(boolean forwardsAnyKey) {
        byte[] key = {-1};
        int misplaced = 1 - (KeyHash.of(key, 0, key.length) & 1);
        var former = new Restoration.Former("in", 0, "former", 0, List.of(10L, 10L), forwardsAnyKey);
        var records = new FormerRecords(Annexed.layout(2, 4, former), new LaneId(0, misplaced));

        assertThat(records.contains(new OneBin.Event(9, 1, Slice.of(key), TEXT)))
                .isEqualTo(!forwardsAnyKey);
    }

    @Test
    void theFormerJobsAnnexSaysNothingOfALaneWithTheSameNumber() {
        assertThat(isPassedOver(3, Splice.SHIFT + 20)).as("before its splice").isFalse();
        assertThat(isPassedOver(3, 0)).as("in the new annex").isFalse();
    }

    /// A worker of the former job can append a copy long after the restore.
    @Test
    void anAddedLaneKnowsAFormerJobsCopyBeforeItsSplice() {
        ByteWriter origin = new ByteWriter();
        new Origin(new LaneId(0, 0), 5, 1).write(origin, new Signer(FORMER.secret(), 0), new LaneId(0, 1), TEXT, TEXT);
        FormerRecords records = new FormerRecords(Annexed.layout(2, 4, FORMER), new LaneId(0, 3));

        assertThat(records.contains(new Copy(Splice.SHIFT + 20, 1, TEXT, TEXT, new Slice().set(origin))))
                .isTrue();
    }

    private static boolean isPassedOver(int lane, long offset) {
        return new FormerRecords(Annexed.layout(2, 4, FORMER), new LaneId(0, lane))
                .contains(new OneBin.Event(offset, 1, Slice.of(new byte[0]), TEXT));
    }
}
