package dev.tidewater.core.worker.cursor;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Params;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.core.worker.LaneRig;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Fifty keys take turns, and the time rises with every hundredth record. Each answer has its key's count and its time.
class BatchRunTest {
    private static final int RECORDS = 3_000;

    private record Answer(long offset, String text) {}

    private final LaneRig rig = new LaneRig(new Counting(), 4);
    private final List<Answer> answers = new ArrayList<>();
    private int reads;

    @ParameterizedTest
    @CsvSource({"9999, 9999", "170, 9999", "9999, 230"})
    void eventsGoBinByBinAndEachCountsOnceInItsTurn(int oneOpaqueIn, int oneColdIn) {
        append(oneOpaqueIn);
        IntStream.range(0, 4).forEach(bin -> hold(bin, oneColdIn));

        for (int turn = 0; turn < RECORDS && rig.cursor.position() < RECORDS; turn++) {
            rig.cursor.advance(Long.MAX_VALUE, 256);
            if (rig.cursor.isSettled()) {
                assertAnsweredBefore(rig.cursor.position());
            }
        }

        assertAnsweredBefore(RECORDS);
        assertThat(answers).isNotEqualTo(rightAnswers(RECORDS));
    }

    @Test
    void noBinPassesThePlaceWhereItsCursorIsToMeetAnother() {
        append(9999);
        IntStream.range(0, 4).forEach(bin -> hold(bin, 9999));

        IntStream.range(0, 20).forEach(_ -> rig.cursor.advance(1_234, 256));

        assertAnsweredBefore(1_234);
    }

    private void append(int oneOpaqueIn) {
        for (int offset = 0; offset < RECORDS; offset++) {
            byte[] key = {(byte) (offset % 50)};
            if ((offset + 1) % oneOpaqueIn == 0) {
                rig.append(1 + offset / 100, key);
            } else {
                rig.appendBare(1 + offset / 100, key);
            }
        }
    }

    private void hold(int bin, int oneColdIn) {
        rig.hold(
                bin,
                () -> ++reads % oneColdIn == 0,
                output -> answers.add(
                        new Answer(output.offset, Codecs.decode(Codecs.strings(), output.value.toArray()))));
        rig.cursor.checkWarmth();
    }

    private void assertAnsweredBefore(long position) {
        assertThat(answers.stream()
                        .sorted(Comparator.comparingLong(Answer::offset))
                        .toList())
                .isEqualTo(rightAnswers(position));
    }

    private static List<Answer> rightAnswers(long count) {
        return LongStream.range(0, count)
                .mapToObj(offset -> new Answer(offset, (1 + offset / 50) + " at " + (1 + offset / 100)))
                .toList();
    }

    private static final class Counting implements Job, KeyedFunction<byte[], byte[], String> {
        private static final ValueState<Long> COUNT = new ValueState<>("count", Codecs.longs());

        @Override
        public String name() {
            return "counting";
        }

        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.bytes(), Codecs.bytes())
                    .process("count", this)
                    .sink("out", Codecs.strings());
        }

        @Override
        public List<State> states() {
            return List.of(COUNT);
        }

        @Override
        public void onEvent(byte[] value, Context<byte[], String> context) {
            long count = requireNonNullElse(context.get(COUNT), 0L) + 1;
            context.put(COUNT, count);
            context.emit(count + " at " + context.timeMs());
        }
    }
}
