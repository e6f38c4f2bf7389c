package dev.tidewater.core.bin;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.Windows;
import dev.tidewater.core.bin.OneBin.Event;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/// What becomes of the state, timers and windows that earlier versions stored.
class UpgradedStateTest {
    private static final ValueState<String> LAST = new ValueState<>("last", Codecs.strings());

    /// Answers `?` with the last other value.
    private static final class Recall implements KeyedFunction<String, String, String> {
        @Override
        public List<State> states() {
            return List.of(LAST);
        }

        @Override
        public void onEvent(String value, Context<String, String> context) {
            if (value.equals("?")) {
                context.emit(String.valueOf(context.get(LAST)));
            } else {
                context.put(LAST, value);
            }
        }
    }

    private static Consumer<KeyedStream<String, String>> living(long lifeMs) {
        return in -> in.process("p", new Recall(), LAST.expiresAfter(ofMillis(lifeMs)))
                .sink("out", Codecs.strings());
    }

    private static Consumer<KeyedStream<String, String>> sessions(long gapMs) {
        return in -> in.sessions("s", ofMillis(gapMs), Aggregate.count())
                .map(session -> session.value() + " in " + session.startMs() + "-" + session.endMs())
                .sink("out", Codecs.strings());
    }

    @Test
    void aLongerLifeKeepsStoredValues() {
        OneBin one = new OneBin(0, 1 << 20, living(100));
        one.upgrade(2, 50, living(1_000));
        assertThat(run(one, "10 a x", "1009 a ?", "1010 a ?")).containsExactly("1009 a=x", "1010 a=null");
    }

    @Test
    void aShorterLifeEndsStoredValuesForGood() {
        OneBin one = new OneBin(0, 1 << 20, living(1_000));
        one.upgrade(2, 50, living(100));
        one.upgrade(3, 200, living(1_000));
        assertThat(run(one, "10 a x", "109 a ?", "110 a ?", "300 a ?"))
                .containsExactly("109 a=x", "110 a=null", "300 a=null");
    }

    /// `upgrade` allows the longer life from 1,050 on, when the first life has passed since it was shortened.
    @Test
    void aValueThatExpiredUnreadStaysGone() {
        OneBin one = new OneBin(0, 1 << 20, living(1_000));
        one.upgrade(2, 50, living(100));
        one.upgrade(3, 1_050, living(5_000));
        assertThat(run(one, "49 a x", "1050 a ?")).containsExactly("1050 a=null");
    }

    @Test
    void anEarlierLongerLifeRevivesAValueThatExpiredUnread() {
        OneBin one = new OneBin(0, 1 << 20, living(1_000));
        one.upgrade(2, 50, living(100));
        one.upgrade(3, 200, living(1_000));
        assertThat(run(one, "10 a x", "300 a ?")).containsExactly("300 a=x");
    }

    @Test
    void aLongerGapKeepsSessionsOpen() {
        OneBin one = new OneBin(0, 1 << 20, sessions(100));
        one.upgrade(2, 50, sessions(1_000));
        assertThat(run(one, "10 a x", "20 b x", "500 a x"))
                .containsExactly("1020 b=1 in 20-1020", "1500 a=2 in 10-1500");
    }

    @Test
    void aShorterGapLeavesOpenSessionsTheirEnds() {
        OneBin one = new OneBin(0, 1 << 20, sessions(1_000));
        one.upgrade(2, 50, sessions(100));
        assertThat(run(one, "10 a x", "20 b x", "30 c x", "60 b x", "500 a x", "950 a x", "1100 b x"))
                .containsExactly(
                        "1020 b=2 in 20-1020", "1030 c=1 in 30-1030", "1050 a=3 in 10-1050", "1200 b=1 in 1100-1200");
    }

    @Test
    void aGapThatGrowsAgainCountsFromTheLastValue() {
        OneBin one = new OneBin(0, 1 << 20, sessions(1_000));
        one.upgrade(2, 50, sessions(100));
        one.upgrade(3, 200, sessions(2_000));
        assertThat(run(one, "10 a x", "60 a x")).containsExactly("2060 a=2 in 10-2060");
    }

    @Test
    void byEarlierRulesAShorterGapSplitsOpenSessions() {
        OneBin one = new OneBin(0, 1 << 20, sessions(1_000));
        Rules.during(3, () -> {
            one.upgrade(2, 50, sessions(100));
            return one;
        });
        assertThat(run(one, "10 a x", "20 b x", "30 c x", "60 b x", "500 a x", "950 a x"))
                .containsExactly(
                        "160 b=2 in 20-160",
                        "500 a=1 in 10-110",
                        "600 a=1 in 500-600",
                        "1030 c=1 in 30-130",
                        "1050 a=1 in 950-1050");
    }

    @Test
    void anOperatorThatMovesKeepsItsTimersAndRows() {
        OneBin timers = new OneBin(0, 1 << 20, sessions(100));
        timers.upgrade(2, 50, in -> sessions(100).accept(in.filter(value -> !value.equals("y"))));
        assertThat(run(timers, "10 a x", "60 a y")).containsExactly("110 a=1 in 10-110");

        OneBin rows = new OneBin(0, 1 << 20, windows(100));
        rows.upgrade(2, 50, in -> windows(100).accept(in.filter(value -> !value.equals("y"))));
        assertThat(run(rows, "10 a y", "60 a y", "70 a x")).containsExactly("100 a=2");
    }

    @Test
    void aDroppedOperatorStartsEmptyUnderItsOldName() {
        OneBin rows = new OneBin(0, 1 << 20, windows(100));
        rows.upgrade(2, 50, windows(200), "w");
        assertThat(run(rows, "10 a x", "20 b x", "60 a x")).containsExactly("200 a=1");

        OneBin cells = new OneBin(0, 1 << 20, sessions(100));
        cells.upgrade(2, 50, sessions(100), "s");
        cells.applyInTurn(Event.of(10, "a", "x"));
        cells.applyInTurn(Event.of(60, "a", "x"));
        cells.workOff(10_000);
        assertThat(cells.outputs.stream().flatMap(List::stream)).containsExactly("160 a=1 in 60-160");
    }

    @Test
    @KnownBug(id = "J-30", failsWith = "the cells of the dropped state")
    void aDroppedStateLeavesNoCells() {
        OneBin one = new OneBin(0, 1 << 20, in -> in.process("p", new Recall()).sink("out", Codecs.strings()));
        one.upgrade(2, 50, in -> in.sink("out", Codecs.strings()), "p");
        one.applyInTurn(Event.of(10, "a", "private"));
        assertThat(one.cells.cells).isNotEmpty();
        one.applyInTurn(Event.of(60, "a", "x"));
        one.workOff(10_000);

        assertThat(one.cells.cells).as("the cells of the dropped state").isEmpty();
    }

    private static Consumer<KeyedStream<String, String>> windows(long sizeMs) {
        return in -> in.window("w", Windows.tumbling(ofMillis(sizeMs)), Aggregate.count())
                .map(window -> window.value().toString())
                .sink("out", Codecs.strings());
    }

    /// Applies events, each given as time, key and value, and then all timers, which must leave no state.
    private static List<String> run(OneBin one, String... events) {
        for (String event : events) {
            String[] words = event.split(" ", -1);
            one.applyInTurn(Event.of(Long.parseLong(words[0]), words[1], words[2]));
        }
        one.workOff(10_000);
        assertThat(one.cells.cells).isEmpty();
        assertThat(one.outputs.stream().filter(channel -> !channel.isEmpty())).hasSize(1);
        return one.outputs.stream().flatMap(List::stream).toList();
    }

    private record Remembering() implements KeyedFunction<String, String, String> {
        static final ValueState<String> LATEST = new ValueState<>("latest", Codecs.strings());

        static Consumer<KeyedStream<String, String>> forMs(long lifeMs) {
            return in -> in.process("memory", new Remembering(), LATEST.expiresAfter(Duration.ofMillis(lifeMs)))
                    .sink("out", Codecs.strings());
        }

        @Override
        public List<State> states() {
            return List.of(LATEST);
        }

        @Override
        public void onEvent(String value, Context<String, String> context) {
            context.put(LATEST, value);
        }
    }

    @Test
    void aValueIsNotShownOnceAShorterLifeHasEndedIt() {
        OneBin kept = new OneBin(0, 1 << 20, Remembering.forMs(10_000));
        OneBin.Event event = OneBin.Event.of(1, "van", "at the depot");
        kept.applyInTurn(event);
        kept.upgrade(2, 5, Remembering.forMs(30));

        assertThat(kept.runner.describe(kept.bin, event.key(), 30)).containsValue("\"at the depot\"");
        assertThat(kept.runner.describe(kept.bin, event.key(), 31)).isEmpty();
    }
}
