package dev.tidewater.core.bin;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.core.bin.OneBin.Event;
import dev.tidewater.core.model.Stage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BinRunnerTest {
    private static final int ECHOES = 1;
    private static final int TRAILS = 2;
    private static final int ROOMY = 1 << 20;

    /// Keeps the last things that happened to a key, and gives them out when a timer fires or an event says so.
    private static final class Trail implements KeyedFunction<String, String, String> {
        private static final ValueState<String> TRAIL = new ValueState<>("trail", Codecs.strings());

        @Override
        public List<State> states() {
            return List.of(TRAIL);
        }

        @Override
        @SuppressWarnings("NullAway") // Job code may be that careless.
        public void onEvent(String value, Context<String, String> context) {
            String trail = extend(value, context);
            switch (value) {
                case "say" -> context.emit(trail);
                case "null" -> context.emit(null);
                case "throw" -> throw new IllegalArgumentException(value);
                default -> context.setTimer((context.timeMs() / 10 + 1) * 10, Long.parseLong(value));
            }
        }

        /// Tags from 2 on set a further timer, and tag 3 is then rejected.
        @Override
        public void onTimer(long tag, Context<String, String> context) {
            context.emit(extend("t" + tag, context));
            if (tag >= 2) {
                context.setTimer(context.timeMs() + 1, tag - 1);
            }
            if (tag == 3) {
                throw new IllegalArgumentException("tag 3");
            }
        }

        private static String extend(String step, Context<String, String> context) {
            String trail = requireNonNullElse(context.get(TRAIL), "") + "/" + step;
            context.put(TRAIL, trail.substring(Math.max(0, trail.length() - 40)));
            return trail;
        }
    }

    private static void echoAndTrail(KeyedStream<String, String> in) {
        in.sink("echoes", Codecs.strings());
        in.process("trail", new Trail()).filter(_ -> true).sink("trails", Codecs.strings());
    }

    private static void rekey(KeyedStream<String, String> in) {
        in.keyBy("again", value -> value, Codecs.strings(), Codecs.strings()).sink("out", Codecs.strings());
    }

    private final OneBin one = new OneBin(0, ROOMY, BinRunnerTest::echoAndTrail);

    @Test
    void anEventPassesTimersButSeesItsOwnKeysWhoseOutputKeepsItsTurn() {
        one.applyInTurn(Event.of(1, "a", "0"));
        one.applyInTurn(Event.of(2, "b", "2"));
        one.applyInTurn(Event.of(3, "c", "0"));
        one.bin.prepareThrough(15);

        assertThat(one.applyAhead(Event.of(15, "b", "1"))).isEqualTo(Passing.APPLIED);
        assertThat(one.outputs.get(ECHOES)).endsWith("15 b=1");
        assertThat(one.outputs.get(TRAILS)).isEmpty();

        one.workOff(20);
        assertThat(one.outputs.get(TRAILS))
                .containsExactly("10 a=/0/t0", "10 b=/2/t2", "10 c=/0/t0", "11 b=/2/t2/t1", "20 b=/2/t2/t1/1/t1");
    }

    @Test
    void anEventRunsOnlyAFewOfItsKeysTimersAtEachTry() {
        List<String> seen = new ArrayList<>();
        OneBin watched = new OneBin(0, ROOMY, in -> {
            in.sink("echoes", Codecs.strings());
            in.process("trail", new Trail()).filter(seen::add).sink("trails", Codecs.strings());
        });
        for (int tag = 1; tag <= 1_000; tag++) {
            watched.applyInTurn(Event.of(1, "a", Integer.toString(-tag)));
        }

        Passing passing;
        do {
            seen.clear();
            passing = watched.applyAhead(Event.of(15, "a", "0"));
            assertThat(seen).hasSizeLessThan(100);
        } while (passing != Passing.APPLIED);
        assertThat(watched.outputs.get(TRAILS)).isEmpty();
        watched.workOff(10);
        assertThat(watched.outputs.get(TRAILS)).hasSize(1_000).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 200})
    void theOutputOfTimersThatRunEarlyKeepsToTheBudget(int keys) {
        int outputBytes = 50_000;
        List<String> fired = new ArrayList<>();
        OneBin wordy = new OneBin(0, ROOMY, in -> {
            in.sink("echoes", Codecs.strings());
            in.process("trail", new Trail())
                    .filter(fired::add)
                    .map(_ -> "x".repeat(outputBytes))
                    .sink("trails", Codecs.strings());
        });
        for (int timer = 0; timer < 200; timer++) {
            wordy.applyInTurn(Event.of(1, "k" + timer % keys, Integer.toString(-timer)));
        }

        LongSupplier keptBytes = () -> (fired.size() - wordy.outputs.get(TRAILS).size()) * (long) outputBytes;

        for (int key = keys - 1; key >= 0; key--) {
            while (wordy.applyAhead(Event.of(15, "k" + key, "0")) != Passing.APPLIED) {
                wordy.runner.applyDue(wordy.bin, 0, wordy.bin.nextDueMs(), 1, () -> false);
                assertThat(keptBytes.getAsLong()).isLessThan(3 * ROOMY / 2);
            }
            assertThat(keptBytes.getAsLong()).isLessThan(3 * ROOMY / 2).isLessThanOrEqualTo(wordy.heapBytes());
        }
        wordy.workOff(20);
        assertThat(wordy.outputs.get(TRAILS)).hasSize(200 + keys);
        assertThat(wordy.heapBytes()).isZero();
    }

    @Test
    void aRehearsalStopsAtAColdCellInsteadOfFindingItAbsent() {
        List<String> seen = new ArrayList<>();
        OneBin watched = watching(seen);
        watched.applyInTurn(Event.of(1, "a", "0"));

        watched.cells.isCold = () -> true;
        watched.runner.rehearse(watched.bin, watched.classify(Event.of(2, "a", "say")), 1);
        watched.runner.rehearseDue(watched.bin, 10, 100, () -> true);

        assertThat(seen).isEmpty();
    }

    @Test
    void aRehearsalSkipsWhatWouldMissItsKeysEarlierTimers() {
        List<String> seen = new ArrayList<>();
        OneBin watched = watching(seen);
        List.of(Event.of(1, "a", "1"), Event.of(2, "a", "0"), Event.of(3, "b", "0"))
                .forEach(watched::applyInTurn);

        watched.runner.rehearseDue(watched.bin, 10, 100, () -> true);
        watched.runner.rehearse(watched.bin, watched.classify(Event.of(15, "a", "say")), 15);
        watched.runner.rehearse(watched.bin, watched.classify(Event.of(15, "c", "say")), 15);

        assertThat(seen).containsExactly("/1/0/t0", "/0/t0", "/say");
        assertThat(watched.outputs).allMatch(List::isEmpty);
    }

    @Test
    void aBuiltInOperatorsLaterTimersAskForTheirCellsButShowTheJobNothing() {
        List<String> seen = new ArrayList<>();
        OneBin ordered = new OneBin(
                0,
                ROOMY,
                in -> in.orderBy("by-time", Long::parseLong, Duration.ofMillis(10), Codecs.strings())
                        .inOrder()
                        .filter(seen::add)
                        .sink("out", Codecs.strings()));
        List.of(Event.of(1, "a", "1"), Event.of(2, "a", "2")).forEach(ordered::applyInTurn);

        ordered.cells.isCold = () -> true;
        assertThat(ordered.runner.rehearseDue(ordered.bin, 20, 100, () -> true)).isEqualTo(new Rehearsed(2, 2, 2));
        ordered.cells.isCold = () -> false;
        assertThat(ordered.runner.rehearseDue(ordered.bin, 20, 100, () -> true)).isEqualTo(new Rehearsed(2, 2, 0));
        assertThat(ordered.runner.rehearseDue(ordered.bin, 20, 100, () -> true)).isEqualTo(new Rehearsed(2, 0, 0));
        assertThat(seen).containsExactly("1");

        ordered.workOff(20);
        assertThat(ordered.outputs.get(1)).containsExactly("11 a=1", "12 a=2");
    }

    private static OneBin watching(List<String> seen) {
        return new OneBin(
                0,
                ROOMY,
                in -> in.process("trail", new Trail()).filter(seen::add).sink("trails", Codecs.strings()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"say", "throw"})
    void anEventThatSharesAChannelWithTimersWaitsAndLeavesNoTrace(String value) {
        one.applyInTurn(Event.of(1, "a", "0"));
        List<List<String>> before = one.outputs.stream().map(List::copyOf).toList();
        int cells = one.cells.cells.size();

        assertThat(one.applyAhead(Event.of(15, "b", value))).isEqualTo(Passing.WAITS_FOR_TIMERS);
        assertThat(one.outputs).isEqualTo(before);
        assertThat(one.cells.cells).hasSize(cells);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void anEventWaitsOnlyForTheCellIfItOrItsKeysTimerMeetsAColdOne(String key) {
        one.applyInTurn(Event.of(1, "a", "0"));

        one.cells.isCold = () -> true;
        assertThat(one.applyAhead(Event.of(15, key, "1"))).isEqualTo(Passing.WAITS_FOR_CELL);
        one.cells.isCold = () -> false;
        assertThat(one.applyAhead(Event.of(15, key, "1"))).isEqualTo(Passing.APPLIED);
        assertThat(one.outputs.get(TRAILS)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 20_000, ROOMY})
    void passingAndRehearsingTimersChangesNoChannel(int agendaBytes) {
        Random random = new Random(agendaBytes);
        OneBin hasty = new OneBin(0, agendaBytes, BinRunnerTest::echoAndTrail);
        hasty.cells.isCold = () -> random.nextInt(200) == 0;
        int passed = 0;
        long timeMs = 1;
        for (int i = 0; i < 30_000; i++) {
            timeMs += random.nextInt(i < 15_000 ? 5 : 300) == 0 ? random.nextInt(8) : 0;
            String value = random.nextInt(200) == 0 ? List.of("say", "throw").get(i % 2) : "" + random.nextInt(4);
            Event event = Event.of(timeMs, "k" + random.nextInt(1 + random.nextInt(400)), value);
            one.applyInTurn(event);

            for (int steps = random.nextInt(10); steps > 0; steps--) {
                hasty.bin.prepareThrough(timeMs + 5);
            }
            if (random.nextInt(4) == 0) {
                hasty.runner.rehearseDue(hasty.bin, (timeMs / 10 + 1) * 10, random.nextInt(100), () -> true);
            }
            passed += hasty.applyHastily(event, random) ? 1 : 0;
        }
        one.workOff(timeMs + 100);
        hasty.workOff(timeMs + 100);

        assertThat(passed).isGreaterThan(10_000);
        assertThat(hasty.outputs).isEqualTo(one.outputs);
    }

    @Test
    void emittingNullRejectsTheInput() {
        one.applyInTurn(Event.of(1, "a", "null"));

        assertThat(one.outputs.get(Stage.REJECTS)).containsExactly("1 a=null");
        assertThat(one.outputs.get(ECHOES)).isEmpty();
    }

    @Test
    void anEmptyNewKeyRejectsTheInput() {
        OneBin first = new OneBin(0, ROOMY, BinRunnerTest::rekey);
        first.applyInTurn(Event.of(1, "a", ""));

        assertThat(first.outputs).containsExactly(List.of("1 a="), List.of(), List.of());
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "text", "\1\5", "\1\5\0rest", "\1\5\177short"})
    void aStrangersRecordInAnExchangeIsRejected(String value) {
        OneBin second = new OneBin(1, ROOMY, BinRunnerTest::rekey);
        second.applyInTurn(Event.of(1, "a", value));
        second.workOff(10);

        assertThat(second.outputs).containsExactly(List.of("1 a=" + value), List.of());
    }

    @Test
    void theOldKeyThatATimerSendsAlongCountsTowardsTheSizeOfARecord() {
        OneBin one = new OneBin(
                0,
                1 << 30,
                events -> events.sessions("visit", Duration.ofMillis(5), Aggregate.count())
                        .map(_ -> "n")
                        .keyBy("again", value -> value.repeat(2 << 20), Codecs.strings(), Codecs.strings())
                        .sink("out", Codecs.strings()));

        one.applyInTurn(OneBin.Event.of(10, "k".repeat(3 << 20), "x"));
        one.workOff(20);

        assertThat(one.outputs.get(0)).hasSize(1);
        assertThat(one.outputs.get(1)).isEmpty();
    }
}
