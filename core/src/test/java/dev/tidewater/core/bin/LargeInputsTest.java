package dev.tidewater.core.bin;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.MapState;
import dev.tidewater.api.State;
import dev.tidewater.api.Windows;
import dev.tidewater.core.bin.OneBin.Event;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Stage;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LargeInputsTest {
    private static final int OUT = 1;
    private static final MapState<Long, Long> COUNTS = new MapState<>("counts", Codecs.longs(), Codecs.longs());
    private static final MapState<Long, byte[]> FRAMES = new MapState<>("frames", Codecs.longs(), Codecs.bytes());

    private record Body(Consumer<Context<String, String>> onEvent) implements KeyedFunction<String, String, String> {
        @Override
        public List<State> states() {
            return List.of(COUNTS, FRAMES);
        }

        @Override
        public void onEvent(String value, Context<String, String> context) {
            onEvent.accept(context);
        }

        @Override
        public void onTimer(long tag, Context<String, String> context) {
            context.emit("timer " + tag);
        }
    }

    private static OneBin running(Consumer<Context<String, String>> body) {
        return new OneBin(0, 1 << 20, in -> in.process("body", new Body(body)).sink("out", Codecs.strings()));
    }

    private static boolean tryOnce(OneBin one) {
        return one.apply(Event.of(1, "k", ""));
    }

    /// A search of all earlier writes for each read would pass the call's limit many times over.
    @Test
    void anInputMayReadAndWriteAsManyEntriesAsItsChangesHaveRoomFor() {
        OneBin one = running(context -> {
            for (long i = 0; i < 240_000; i++) {
                context.put(COUNTS, i % 200_000, requireNonNullElse(context.get(COUNTS, i % 200_000), 0L) + 1);
            }
            context.remove(COUNTS, 7L);
            long sum = 0;
            for (long i = 0; i < 200_000; i++) {
                sum += requireNonNullElse(context.get(COUNTS, i), 0L);
            }
            context.emit("" + sum);
        });

        assertThat(tryOnce(one)).as("it was not stopped").isTrue();
        assertThat(one.outputs.get(OUT)).containsExactly("1 k=239998");
        assertThat(one.outputs.get(Stage.REJECTS)).isEmpty();
    }

    @Test
    void aCallWaitsForEachColdCellOnlyOnce() {
        int[] waits = {0};
        OneBin one = running(context -> {
            long bytes = 0;
            for (long read = 0; read < 100 * 2_000; read++) {
                bytes += requireNonNullElse(context.get(FRAMES, read % 2_000), new byte[0]).length;
            }
            context.emit("" + bytes);
        });
        one.bin = one.newBin(new MapCells() {
            @Override
            public Lookup get(Slice cell, ByteWriter into) {
                into.reserve(10);
                return Lookup.FOUND;
            }

            @Override
            public Lookup getNow(Slice cell, ByteWriter into) {
                waits[0]++;
                return get(cell, into);
            }
        });

        assertThat(tryOnce(one)).isTrue();
        assertThat(one.outputs.get(OUT)).containsExactly("1 k=2000000");
        assertThat(waits[0]).isEqualTo(2_000);
    }

    /// Memory holds only the cells that it reads first, so the input would start again for ever.
    @ParameterizedTest
    @CsvSource({"5000, 10, 2000", "20, 1000000, 10"})
    void anInputThatReadsMoreThanMemoryHoldsEnds(int frames, int frameBytes, int framesInMemory) {
        int[] reads = {0};
        OneBin one = running(context -> {
            long bytes = 0;
            for (long i = 0; i < frames; i++) {
                bytes += requireNonNullElse(context.get(FRAMES, i), new byte[0]).length;
            }
            context.emit("" + bytes);
        });
        MapCells cells = new MapCells() {
            @Override
            public Lookup get(Slice cell, ByteWriter into) {
                return reads[0]++ < framesInMemory ? getNow(cell, into) : Lookup.COLD;
            }

            @Override
            public Lookup getNow(Slice cell, ByteWriter into) {
                into.reserve(frameBytes);
                return Lookup.FOUND;
            }
        };
        one.bin = one.newBin(cells);

        assertThat(tryOnce(one)).isTrue();
        assertThat(one.outputs.get(OUT)).containsExactly("1 k=" + frames * frameBytes);
    }

    @Test
    void aCrowdOfOneMillisecondStaysWithinTheAgendasBudget() {
        OneBin one = running(context -> LongStream.range(0, 100_000).forEach(tag -> context.setTimer(10, tag)));
        tryOnce(one);
        while (one.outputs.get(OUT).isEmpty()) {
            one.runner.applyDue(one.bin, 0, one.bin.nextDueMs(), 1, () -> true);
        }

        assertThat(one.heapBytes()).as("the heap that the crowd takes").isLessThan(2 << 20);
    }

    /// The timers are set in no order, each of them twice, and an event keeps trying to pass them.
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void soDoesOneThatIsSetWhenItIsDueSoonOrIsRestored(boolean isDueSoon, boolean isRestored) {
        int timers = 50_000;
        long[] set = {0};
        OneBin one = running(context -> {
            for (int i = 0; i < 1_000 && set[0] < 2L * timers; i++) {
                context.setTimer(10, set[0]++ * 77_773 % timers);
            }
        });
        long mostBytes = 0;
        while (set[0] < 2L * timers) {
            tryOnce(one);
            one.bin.prepareThrough(isDueSoon ? 10 : 1);
            mostBytes = Math.max(mostBytes, one.heapBytes());
        }
        if (isRestored) {
            one.restore(one.bin.capture().get(), 1 << 20);
        }
        while (one.bin.nextDueMs() == 10) {
            one.applyAhead(Event.of(11, "other", ""));
            one.runner.applyDue(one.bin, 0, one.bin.nextDueMs(), 100, () -> true);
            mostBytes = Math.max(mostBytes, one.heapBytes());
        }

        assertThat(mostBytes).isLessThan(2 << 20);
        assertThat(one.outputs.get(OUT))
                .isEqualTo(LongStream.range(0, timers)
                        .mapToObj(tag -> "10 k=timer " + tag)
                        .toList());
        assertThat(one.cells.cells).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1", "100"})
    void aTimerThatIsSetAgainTakesNoMoreRoom(int tags) {
        OneBin one = running(context -> LongStream.range(0, tags).forEach(tag -> context.setTimer(10, tag)));
        tryOnce(one);
        long once = one.heapBytes();
        LongStream.range(0, 1_000).forEach(_ -> tryOnce(one));

        assertThat(one.heapBytes()).isEqualTo(once);
        assertThat(one.cells.cells).isEmpty();
        one.workOff(10);
        assertThat(one.outputs.get(OUT))
                .containsExactlyElementsOf(LongStream.range(0, tags)
                        .mapToObj(tag -> "10 k=timer " + tag)
                        .toList());
    }

    @Test
    void aLaneKeepsNoBufferThatALargeValueHasGrown() {
        List<WeakReference<byte[]>> buffers = new ArrayList<>();
        OneBin one = running(context -> {
            context.get(FRAMES, 0L);
            context.put(FRAMES, 0L, new byte[3_000_000]);
            context.emit("x".repeat(3_000_000));
        });
        MapCells cells = new MapCells() {
            @Override
            public Lookup get(Slice cell, ByteWriter into) {
                into.reserve(3_000_000);
                buffers.add(new WeakReference<>(into.array()));
                return Lookup.FOUND;
            }

            @Override
            public void put(Slice cell, Slice value) {
                buffers.add(new WeakReference<>(value.array()));
            }
        };
        one.bin = one.newBin(cells, output -> buffers.add(new WeakReference<>(output.value.array())));
        assertThat(tryOnce(one)).isTrue();

        one.runner.trim();
        System.gc();

        assertThat(buffers).hasSize(3).allMatch(buffer -> buffer.refersTo(null));
        assertThat(tryOnce(one)).isTrue();
    }

    /// Together they are twice the most that any heap allows.
    @Test
    void putsThatReplaceEachOtherCountOnce() {
        OneBin one = running(context -> {
            for (long i = 0; i < 5_400; i++) {
                context.put(FRAMES, i % 3, new byte[100_000]);
                context.put(COUNTS, i % 20, requireNonNullElse(context.get(COUNTS, i % 20), 0L) + 1);
            }
            context.emit("" + context.get(COUNTS, 7L));
        });

        assertThat(tryOnce(one)).isTrue();
        assertThat(tryOnce(one)).as("it was not stopped").isTrue();
        assertThat(one.outputs.get(OUT)).containsExactly("1 k=270", "1 k=540");
    }

    @Test
    void soDoAWindowsTotals() {
        String padding = " ".repeat(100_000);
        Aggregate<String, String> sum =
                Aggregate.reduce(Codecs.strings(), (total, _) -> (Long.parseLong(total.strip()) + 1) + padding);
        OneBin one = new OneBin(
                0,
                1 << 20,
                in -> in.flatMap("many", _ -> Collections.nCopies(2_700, "1"))
                        .window("sums", Windows.sliding(Duration.ofMillis(20), Duration.ofMillis(10)), sum)
                        .map(window -> window.value().strip())
                        .sink("out", Codecs.strings()));

        assertThat(tryOnce(one)).as("it was not stopped").isTrue();
        one.workOff(30);
        assertThat(one.outputs.get(OUT)).containsExactly("10 k=2700", "20 k=2700");
    }
}
