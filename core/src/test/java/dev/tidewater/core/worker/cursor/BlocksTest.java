package dev.tidewater.core.worker.cursor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Params;
import dev.tidewater.api.Partitioning;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.Windows;
import dev.tidewater.core.bin.Output;
import dev.tidewater.core.bin.Suspect;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.worker.LaneRig;
import dev.tidewater.internal.guard.Failure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Events go alone, in blocks or in sweeps, by the length of a turn. Each one's value is its offset.
class BlocksTest {
    private static final int BINS = 4;
    private static final int RECORDS = 3_000;
    private static final int BATCH = 70;
    private static final int KEYS = 50;
    private static final int BACKLOG_ITEMS = 32_768;
    private static final int WINDOW_MS = 10;

    private final Counting job = new Counting();
    private final LaneRig rig = new LaneRig(job, BINS);
    private final List<Long> applied = new ArrayList<>();
    /// By channel and key, each output's time and value.
    private final Map<String, List<String>> outputs = new HashMap<>();

    private boolean isFirstBinCold;

    @BeforeEach
    void holdBins() {
        for (int number = 0; number < BINS; number++) {
            boolean isFirst = number == 0;
            rig.hold(number, () -> isFirst && isFirstBinCold, this::note);
        }
    }

    private void note(Output output) {
        if (output.channel == 1) {
            applied.add(output.offset);
        }
        String value = output.channel == Stage.REJECTS ? "" : text(output.value);
        outputs.computeIfAbsent(output.channel + " " + text(output.key), _ -> new ArrayList<>())
                .add(output.timeMs + " " + value.strip());
    }

    private static String text(Slice bytes) {
        return new String(bytes.toArray(), UTF_8);
    }

    private static String keyAt(int offset) {
        return "key-" + offset * 7 % KEYS;
    }

    private static long timeAt(int offset) {
        return 1L + offset / BATCH;
    }

    private void append(int from, int to) {
        IntStream.range(from, to)
                .forEach(offset -> rig.append(
                        timeAt(offset),
                        keyAt(offset).getBytes(UTF_8),
                        Integer.toString(offset).getBytes(UTF_8)));
    }

    private void runToTheEnd(int items) {
        while (rig.cursor.advance(Long.MAX_VALUE, items)) {
            if (rig.cursor.isSettled()) {
                assertThat(applied).allMatch(offset -> offset < rig.cursor.position());
            }
        }
        assertThat(rig.cursor.isSettled()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 33, 512, 1_500, BACKLOG_ITEMS})
    void noOutputDependsOnTheLengthOfTheTurns(int items) {
        job.fails = offset -> offset % 401 == 400;
        append(0, RECORDS);

        runToTheEnd(items);

        Map<String, List<String>> expected = new HashMap<>();
        Map<String, TreeMap<Long, Integer>> windows = new HashMap<>();
        for (int offset = 0; offset < RECORDS; offset++) {
            boolean fails = job.fails.test(offset);
            List<String> own = expected.computeIfAbsent((fails ? "0 " : "1 ") + keyAt(offset), _ -> new ArrayList<>());
            own.add(timeAt(offset) + " " + (fails ? "" : own.size() + 1));
            long endMs = (timeAt(offset) / WINDOW_MS + 1) * WINDOW_MS;
            if (!fails && endMs <= timeAt(RECORDS - 1)) {
                windows.computeIfAbsent("2 " + keyAt(offset), _ -> new TreeMap<>())
                        .merge(endMs, 1, Integer::sum);
            }
        }
        windows.forEach((key, counts) -> expected.put(
                key,
                counts.entrySet().stream()
                        .map(count -> count.getKey() + " " + count.getValue())
                        .toList()));
        assertThat(outputs).isEqualTo(expected);
    }

    @Test
    void aBacklogIsSweptPastItsWindowsInOneTurnThatEndsSettled() {
        append(0, RECORDS);

        rig.cursor.advance(Long.MAX_VALUE, BACKLOG_ITEMS);

        assertThat(IntStream.range(1, applied.size()).filter(i -> applied.get(i) < applied.get(i - 1)))
                .hasSize(BINS - 1);
        assertThat(applied).hasSize(RECORDS);
        assertThat(rig.cursor.position()).isEqualTo(RECORDS);
        assertThat(rig.cursor.isSettled()).isTrue();
    }

    @Test
    void aSweepThatRunsOutOfTimeGoesOnByBinInTheNextTurn() {
        append(0, RECORDS);
        job.onCall = _ -> rig.nowMs += applied.size() == 1_000 ? 100_000_000 : 0;

        rig.cursor.advance(Long.MAX_VALUE, BACKLOG_ITEMS);
        assertThat(applied).hasSize(1_001);
        rig.cursor.advance(Long.MAX_VALUE, BACKLOG_ITEMS);
        runToTheEnd(BACKLOG_ITEMS);

        assertThat(IntStream.range(1, applied.size()).filter(i -> applied.get(i) < applied.get(i - 1)))
                .hasSizeLessThan(2 * BINS);
        assertThat(applied.stream().sorted())
                .containsExactlyElementsOf(LongStream.range(0, RECORDS).boxed().toList());
    }

    @Test
    void aSweepPassesNoLimit() {
        append(0, RECORDS);

        rig.cursor.advance(1_000, BACKLOG_ITEMS);

        assertThat(applied).hasSize(1_000).allMatch(offset -> offset < 1_000);
    }

    @Test
    void norARecordThatMayBeAnOrder() {
        append(0, 1_000);
        rig.append(timeAt(1_000), null, new byte[1]);
        append(1_001, RECORDS);

        rig.cursor.advance(Long.MAX_VALUE, BACKLOG_ITEMS);

        assertThat(applied).hasSize(1_000).allMatch(offset -> offset < 1_000);
    }

    @Test
    void aBinThatIsColdDuringASweepMissesNothingAndNoOtherRepeatsAnything() {
        append(0, RECORDS);
        job.onCall = offset -> isFirstBinCold |= offset > 1_500;
        IntStream.range(0, 5).forEach(_ -> rig.cursor.advance(Long.MAX_VALUE, BACKLOG_ITEMS));
        assertThat(rig.cursor.position()).isBetween(1_500L, 1_600L);
        assertThat(applied).anyMatch(offset -> offset > RECORDS - KEYS).hasSizeLessThan(RECORDS);

        job.onCall = _ -> {};
        isFirstBinCold = false;
        runToTheEnd(BACKLOG_ITEMS);

        assertThat(applied.stream().sorted())
                .containsExactlyElementsOf(LongStream.range(0, RECORDS).boxed().toList());
    }

    @Test
    void aSweepCountsWhatItWritesAgainstItsTurn() {
        job.padding = " ".repeat(64 << 10);
        append(0, RECORDS);

        rig.cursor.advance(Long.MAX_VALUE, BACKLOG_ITEMS);

        assertThat(applied.size()).as("outputs of 32 items each").isBetween(900, BACKLOG_ITEMS / 32);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 512, BACKLOG_ITEMS})
    void aCallThatHungWouldBeNamed(int items) {
        Map<Integer, String> named = new TreeMap<>();
        Failure hang = new Failure(Failure.Kind.STUCK, new IllegalStateException());
        job.onCall = offset -> {
            Suspect input = requireNonNull(
                    requireNonNull(rig.input.runner.suspects().describe(hang)).input());
            named.put(offset, input.offset() + " " + input.keyText() + " " + input.id.timeMs());
        };
        append(0, RECORDS);

        runToTheEnd(items);

        assertThat(named.values())
                .containsExactlyElementsOf(IntStream.range(0, RECORDS)
                        .mapToObj(offset -> offset + " " + keyAt(offset) + " " + timeAt(offset))
                        .toList());
    }

    private static final class Counting implements Job, KeyedFunction<String, String, String> {
        private static final ValueState<Long> COUNT = new ValueState<>("count", Codecs.longs());

        IntPredicate fails = _ -> false;
        IntConsumer onCall = _ -> {};
        String padding = "";

        @Override
        public String name() {
            return "counting";
        }

        @Override
        public void define(Flow flow, Params params) {
            KeyedStream<String, String> counts = flow.source(
                            "in", Codecs.strings(), Codecs.strings(), Partitioning.JAVA)
                    .process("count", this);
            counts.sink("counts", Codecs.strings());
            counts.window("windows", Windows.<String>tumbling(Duration.ofMillis(WINDOW_MS)), Aggregate.count())
                    .map(window -> window.value().toString())
                    .sink("windows", Codecs.strings());
        }

        @Override
        public List<State> states() {
            return List.of(COUNT);
        }

        @Override
        public void onEvent(String value, Context<String, String> context) {
            int offset = Integer.parseInt(value);
            onCall.accept(offset);
            long count = requireNonNullElse(context.get(COUNT), 0L) + 1;
            context.put(COUNT, count);
            if (fails.test(offset)) {
                throw new IllegalArgumentException("a bad event");
            }
            context.emit(count + padding);
        }
    }
}
