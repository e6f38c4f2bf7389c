package dev.tidewater.core.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.Fixtures;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/// A bridge had copied two records of partition 0 and reached the time 30,000. A later stage has passed 31,000.
class RecopyTest {
    private static final long PRESENT_MS = 100_000;

    private final Recopy recopy = new Recopy(Map.of(0, 2L, 1, 0L), 30_000, 31_000);
    private final Progress startedOver = new Progress(recopy.offsets(), 30_000, 0).startedOver(31_000);
    private final MemoryLog.Topics topics = new MemoryLog.Topics();

    @Test
    void secondCopiesKeepTheirTimesAndALateRecordIsNotBehindTheLaterStage() {
        write(0, 10_000, 20_000, 30_500);
        write(1, 5_000);

        assertThat(merged()).containsExactly("10000 at 10000", "20000 at 20000", "5000 at 31000", "30500 at 31000");
    }

    @Test
    void aRecordThatCameInTimeAfterTheLastProgressKeepsItsTime() {
        write(0, 10_000, 20_000, 30_500);
        write(1, 30_600);

        assertThat(merged()).containsExactly("10000 at 10000", "20000 at 20000", "30500 at 30500", "30600 at 30600");
    }

    @Test
    void theProgressOfAFerryFromBeforeTheLossDoesNotCount() {
        assertThat(startedOver.plus(new Progress(Map.of(0, 3L), 30_500, 0)).offsets())
                .isEmpty();
    }

    @Test
    void aSecondLossKeepsWhatWasCopiedBeforeTheFirst() {
        Progress halfway = startedOver.plus(new Progress(Map.of(0, 1L), 10_000, 0, null, 0, null, recopy));

        assertThat(halfway.offsets()).isEqualTo(Map.of(0, 1L));
        assertThat(halfway.startedOver(31_000).recopy()).isEqualTo(recopy);
    }

    private void write(int partition, long... stampsMs) {
        List<MemoryLog.Stored> records = topics.of(new Partition("in", partition));
        Slice key = Slice.of("key".getBytes(UTF_8));
        for (long stampMs : stampsMs) {
            records.add(new MemoryLog.Stored(records.size(), stampMs, key, key, Map.of()));
        }
    }

    private List<String> merged() {
        MemoryLog log = new MemoryLog(topics, 1, new Fixtures.HandClock());
        List<String> taken = new ArrayList<>();
        try (Merge merge = new Merge(0, 1, false)) {
            merge.beginWith(recopy);
            for (int partition = 0; partition < 2; partition++) {
                merge.add(new Inflow(log, new Partition("in", partition), 0, 0, false, _ -> {}));
            }
            for (long presentMs = PRESENT_MS; presentMs < PRESENT_MS + 2_000; presentMs += 100) {
                merge.probe(presentMs);
                merge.take(10, presentMs, (_, record, timeMs) -> taken.add(record.timestampMs() + " at " + timeMs));
            }
        }
        return taken;
    }
}
