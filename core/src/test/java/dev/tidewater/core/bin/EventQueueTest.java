package dev.tidewater.core.bin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codecs;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.internal.graph.Envelope;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A source's waiting events, of which most come in order and so wait in an [EventQueue].
class EventQueueTest {
    private static final int EVENTS = 20_000;
    private static final int SINK = 1;

    private record Waiting(long timeMs, int lane, long offset) {
        String text() {
            return lane + "/" + offset;
        }
    }

    /// One event in twenty is another lane's, from a little earlier, and some of those come twice.
    @ParameterizedTest
    @CsvSource({"100000000, 10", "100000000, 3000", "40000, 10", "40000, 3000", "1, 200"})
    void theyRunOnceAndInOrderAmongCopiesPagesAndRestores(int budgetBytes, int lagMs) {
        Random random = new Random(budgetBytes + lagMs);
        OneBin one = passing(budgetBytes);
        one.cells.isCold = () -> random.nextInt(10) == 0;
        TreeSet<Waiting> expected = new TreeSet<>(Comparator.comparingLong(Waiting::timeMs)
                .thenComparingInt(Waiting::lane)
                .thenComparingLong(Waiting::offset));

        long timeMs = 10_000;
        for (long offset = 0; offset < EVENTS; offset++) {
            timeMs += random.nextInt(3) / 2;
            boolean isCopy = random.nextInt(20) == 0;
            Waiting event =
                    new Waiting(timeMs - (isCopy ? random.nextInt(5) : 0), isCopy ? random.nextInt(2) * 2 : 1, offset);
            expected.add(event);
            for (int times = isCopy ? 1 + random.nextInt(2) : 1; times > 0; times--) {
                keep(one, event);
            }
            if (random.nextInt(100) == 0) {
                release(one, timeMs - lagMs, random);
            }
            if (random.nextInt(3_000) == 0) {
                one.restore(one.bin.capture().get(), budgetBytes);
            }
        }
        release(one, timeMs, random);

        assertThat(one.outputs.get(SINK))
                .isEqualTo(expected.stream()
                        .map(event -> event.timeMs() + " k=" + event.text())
                        .toList());
        assertThat(one.heapBytes()).isZero();
        assertThat(one.cells.cells).isEmpty();
    }

    @Test
    void eventsThatComeInOrderTakeLittleMoreHeapThanTheirBytes() {
        OneBin one = passing(Integer.MAX_VALUE);
        for (long offset = 0; offset < EVENTS; offset++) {
            keep(one, new Waiting(10_000 + offset, 0, offset));
        }

        assertThat(one.heapBytes()).isLessThan(EVENTS * 45L);
        assertThat(one.runner.applyDue(one.bin, 0, 10_099, 512, () -> true)).isEqualTo(100);
    }

    @Test
    void aCaptureStaysAsItWasWhileTheQueueGoesOn() {
        OneBin one = passing(Integer.MAX_VALUE);
        keep(one, new Waiting(10, 0, 0));
        var capture = one.bin.capture();
        keep(one, new Waiting(11, 0, 1));
        one.workOff(11);

        one.restore(capture.get(), Integer.MAX_VALUE);
        one.workOff(11);

        assertThat(one.outputs.get(SINK)).isEqualTo(List.of("10 k=0/0", "11 k=0/1", "10 k=0/0"));
    }

    private static OneBin passing(int budgetBytes) {
        return new OneBin(0, budgetBytes, in -> in.sink("out", Codecs.strings()));
    }

    private static void keep(OneBin one, Waiting event) {
        ByteWriter cause = new ByteWriter();
        Entries.writeEventCause(cause, new LaneId(0, event.lane()), event.offset());
        OneBin.Event record = OneBin.Event.of(0, "k", event.text());
        one.runner.keep(one.bin, event.timeMs(), new Slice().set(cause), record.key(), record.value(), Envelope.NONE);
    }

    private static void release(OneBin one, long throughMs, Random random) {
        while (one.bin.nextDueMs() <= throughMs) {
            if (random.nextInt(50) == 0) {
                one.runner.rehearseDue(one.bin, one.bin.nextDueMs() + 20, 16, () -> true);
            } else {
                one.runner.applyDue(one.bin, 0, throughMs, 1 + random.nextInt(40), () -> true);
            }
        }
    }
}
