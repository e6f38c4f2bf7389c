package dev.tidewater.core.bin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.State;
import dev.tidewater.api.Windowed;
import dev.tidewater.api.Windows;
import dev.tidewater.core.bin.OneBin.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Windows in cells, as when rows have no room. An event's value is its own time. Windows
/// are 10 ms long, and close 2 ms after their end.
class SealedWindowsTest {
    private static final int ROOMY = 1 << 20;

    private static KeyedStream<String, Long> counts(KeyedStream<String, String> in, int slideMs) {
        return in.window(
                        "counts",
                        Windows.sliding(Duration.ofMillis(10), Duration.ofMillis(slideMs))
                                .<String>byOwnTime(Long::parseLong, Duration.ofMillis(2)),
                        Aggregate.count())
                .map(Windowed::value);
    }

    @Test
    void anEventRunsItsKeysTimerFirstOnlyIfItFallsInThatWindow() {
        List<Long> closed = new ArrayList<>();
        OneBin one = new OneBin(
                0,
                ROOMY,
                in -> counts(in, 10).filter(closed::add).map(String::valueOf).sink("out", Codecs.strings()));
        one.keepWindowsInCells();
        List.of(Event.of(1, "a", "1"), Event.of(2, "a", "2")).forEach(one::applyInTurn);

        assertThat(one.applyAhead(Event.of(13, "a", "13"))).isEqualTo(Passing.APPLIED);
        assertThat(closed).isEmpty();
        assertThat(one.applyAhead(Event.of(14, "a", "9"))).isEqualTo(Passing.APPLIED);
        assertThat(closed).containsExactly(2L);

        one.workOff(30);
        assertThat(one.outputs.get(1)).containsExactly("12 a=2", "16 a=1", "22 a=1");
    }

    @Test
    void anEventThatFailsAheadOfItsKeysTimerIsNotDecidedBeforeThat() {
        OneBin one = new OneBin(
                0,
                ROOMY,
                in -> counts(in.map(time -> time.equals("13") ? fail() : time), 10)
                        .map(_ -> fail())
                        .sink("out", Codecs.strings()));
        one.keepWindowsInCells();
        one.applyInTurn(Event.of(1, "a", "1"));

        assertThat(one.applyAhead(Event.of(13, "a", "13"))).isEqualTo(Passing.WAITS_FOR_CELL);
        assertThat(one.runner.suspects().waiting())
                .filteredOn(suspect -> suspect.holdsUp(one.bin))
                .singleElement()
                .matches(Suspect::isTimer);
    }

    @Test
    void norIsATimerThatFailsAheadOfItsKeysRow() {
        OneBin one = new OneBin(0, ROOMY, in -> {
            counts(in, 10).map(_ -> fail()).sink("out", Codecs.strings());
            in.process("alarm", new BrokenAlarm()).sink("rings", Codecs.strings());
        });
        one.applyInTurn(Event.of(1, "a", "1"));

        assertThat(one.applyAhead(Event.of(16, "a", "16"))).isEqualTo(Passing.WAITS_FOR_CELL);
        while (one.runner.applyDue(one.bin, 0, one.bin.nextDueMs(), 100, () -> true) > 0) {
            Thread.onSpinWait();
        }
        assertThat(one.runner.suspects().waiting())
                .hasSize(2)
                .filteredOn(suspect -> suspect.holdsUp(one.bin))
                .extracting(suspect -> suspect.id.timeMs())
                .containsExactly(12L);
    }

    private static final class BrokenAlarm implements KeyedFunction<String, String, String> {
        @Override
        public List<State> states() {
            return List.of();
        }

        @Override
        public void onEvent(String value, Context<String, String> context) {
            context.setTimer(context.timeMs() + 14, 0);
        }

        @Override
        public void onTimer(long tag, Context<String, String> context) {
            fail();
        }
    }

    @Test
    void anEventOnADetourPassesAClosedWindowButNeverRunsItsTimer() {
        OneBin one = new OneBin(0, ROOMY, in -> counts(in, 10).map(_ -> fail()).sink("out", Codecs.strings()));
        one.keepWindowsInCells();
        one.applyInTurn(Event.of(1, "a", "1"));

        assertThat(one.runner.applyPastWindows(one.bin, one.classify(Event.of(13, "a", "13")), 13))
                .isTrue();
        assertThat(one.runner.applyPastWindows(one.bin, one.classify(Event.of(14, "a", "9")), 14))
                .isFalse();
        assertThat(one.runner.suspects().waiting()).isEmpty();
    }

    private static String fail() {
        throw new NoClassDefFoundError("Rare");
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 5})
    void passingChangesNoOutput(int slideMs) {
        comparePassingWithTurns(in -> counts(in, slideMs)
                .map(count -> String.valueOf(6 / (count - 3)))
                .sink("out", Codecs.strings()));
    }

    @Test
    void norDoesItWhereAWindowFeedsAnother() {
        comparePassingWithTurns(in -> counts(in, 10)
                .window("sums", Windows.tumbling(Duration.ofMillis(7)), Aggregate.sum(count -> count))
                .map(sum -> sum.value().toString())
                .sink("out", Codecs.strings()));
    }

    private static void comparePassingWithTurns(Consumer<KeyedStream<String, String>> job) {
        Random random = new Random(1);
        OneBin patient = new OneBin(0, ROOMY, job);
        OneBin hasty = new OneBin(0, 2_000, job);
        hasty.cells.isCold = () -> random.nextInt(100) == 0;
        int passed = 0;
        long timeMs = 100;
        for (int i = 0; i < 20_000; i++) {
            timeMs += random.nextInt(10) == 0 ? 1 : 0;
            Event event = Event.of(timeMs, "k" + random.nextInt(40), String.valueOf(timeMs - random.nextInt(25)));
            patient.applyInTurn(event);
            passed += hasty.applyHastily(event, random) ? 1 : 0;
        }
        patient.workOff(timeMs + 100);
        hasty.workOff(timeMs + 100);

        assertThat(passed).isGreaterThan(2_000);
        assertThat(hasty.outputs).isEqualTo(patient.outputs);
    }
}
