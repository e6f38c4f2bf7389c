package dev.tidewater.core.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.core.worker.cursor.Cursor;
import dev.tidewater.core.worker.cursor.Cursors;
import dev.tidewater.core.worker.schedule.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// A takeover of bins whose checkpoints lie at different places in the lane.
class SharedReplayTest {
    private static final int BINS = 8;
    private static final int RECORDS = 10_000;

    private static final class Reading extends EchoAndRing {
        private static final ValueState<Long> CELL = new ValueState<>("cell", Codecs.longs());

        @Override
        public List<State> states() {
            return List.of(CELL);
        }

        @Override
        public void onEvent(byte[] value, Context<byte[], Long> context) {
            var _ = context.get(CELL);
        }
    }

    private final LaneRig rig = new LaneRig(new Reading(), BINS);
    private final Cursors cursors = new Cursors(rig.context, rig.outlet, rig.newInput());

    SharedReplayTest() {
        IntStream.range(0, RECORDS).forEach(offset -> rig.append(offset + 1, ("key" + offset).getBytes(UTF_8)));
    }

    @Test
    void theLaneIsReadOnceAndEachBinBeginsAtItsOwnCheckpoint() {
        List<Long> applied = new ArrayList<>();
        List<Long> alone = new ArrayList<>();
        for (int bin = 0; bin < BINS; bin++) {
            long start = 500L * bin;
            cursors.add(rig.replayFrom(start, start, bin, () -> false, output -> applied.add(output.offset)));
            Cursor single = rig.replayFrom(start, start, bin, () -> false, output -> alone.add(output.offset));
            IntStream.range(0, 100).forEach(_ -> single.advance(Long.MAX_VALUE, RECORDS));
        }

        assertThat(run()).as("records read").isEqualTo(RECORDS);
        assertThat(cursors.all()).hasSize(1);
        assertThat(applied)
                .hasSizeGreaterThan(RECORDS / 2)
                .isEqualTo(alone.stream().sorted().toList());
    }

    @Test
    void aReplayThatGetsNowhereHoldsUpNoOther() {
        cursors.add(rig.replayFrom(0, 0, 0, () -> true, _ -> {}));
        Cursor later = rig.replayFrom(500, 500, 1, () -> false, _ -> {});
        cursors.add(later);

        run();
        rig.nowMs += 1_000;
        run();

        assertThat(cursors.all()).hasSize(2);
        assertThat(later.position()).isEqualTo(RECORDS);
    }

    /// Returns how many records the cursors have passed.
    private long run() {
        long read = 0;
        for (int cycle = 0; cycle < 500; cycle++) {
            Map<Cursor, Long> before = new HashMap<>();
            cursors.all().forEach(cursor -> before.put(cursor, cursor.position()));
            Scheduler scheduler = rig.context.scheduler();
            scheduler.beginCycle(Scheduler.Mode.EVEN, rig.nowMs);
            cursors.submit();
            scheduler.endCycle(scheduler.runRound());
            read += before.entrySet().stream()
                    .mapToLong(was -> was.getKey().position() - was.getValue())
                    .sum();
        }
        return read;
    }
}
