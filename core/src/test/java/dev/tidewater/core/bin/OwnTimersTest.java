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
import dev.tidewater.api.Windows;
import dev.tidewater.core.bin.OneBin.Event;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/// Which of a function's outputs its events can reach while its timers are due.
class OwnTimersTest {
    private static final ValueState<String> TEXT = new ValueState<>("text", Codecs.strings());
    private static final Duration LIFE = Duration.ofMillis(9);

    private static class Appending implements KeyedFunction<String, String, String> {
        @Override
        public List<State> states() {
            return List.of(TEXT);
        }

        @Override
        public void onEvent(String value, Context<String, String> context) {
            String text = requireNonNullElse(context.get(TEXT), "") + value;
            context.put(TEXT, text);
            context.emit(text);
        }
    }

    private static final class Ringing extends Appending {
        @Override
        public void onEvent(String value, Context<String, String> context) {
            super.onEvent(value, context);
            context.setTimer(context.timeMs() + LIFE.toMillis(), 0);
        }

        @Override
        public void onTimer(long tag, Context<String, String> context) {
            super.onEvent("!", context);
        }
    }

    /// Both of its keys have a timer for the time 10.
    private static OneBin withTimers(Consumer<KeyedStream<String, String>> job) {
        OneBin one = new OneBin(0, 1 << 20, job);
        List.of(Event.of(1, "a", "x"), Event.of(1, "b", "x")).forEach(one::applyInTurn);
        return one;
    }

    private static Passing pass(OneBin one) {
        return one.applyAhead(Event.of(11, "b", "x"));
    }

    @Test
    void anEventPassesOtherKeysTimersToASinkThatOnlyEventsFeed() {
        OneBin one = withTimers(in -> {
            KeyedStream<String, String> both = in.process("ring", new Ringing());
            both.fromEvents().sink("events", Codecs.strings());
            both.fromTimers().sink("timers", Codecs.strings());
        });

        assertThat(pass(one)).isEqualTo(Passing.APPLIED);
        assertThat(one.outputs.get(1)).containsExactly("1 a=x", "1 b=x", "11 b=x!x");
        one.workOff(11);
        assertThat(one.outputs.get(2)).containsExactly("10 a=x!", "10 b=x!");
    }

    @Test
    void itWaitsForThemAtASinkThatTheyFeedToo() {
        OneBin one = withTimers(
                in -> in.process("ring", new Ringing(), TEXT.expiresAfter(LIFE)).sink("both", Codecs.strings()));
        assertThat(pass(one)).isEqualTo(Passing.WAITS_FOR_TIMERS);
    }

    @Test
    void anUpgradeFreesASinkOfTheTimersThatRunUnderIt() {
        for (long fromMs : new long[] {10, 11}) {
            OneBin one = withTimers(
                    in -> in.process("ring", new Ringing()).filter(_ -> true).sink("out", Codecs.strings()));
            one.upgrade(
                    2,
                    fromMs,
                    in -> in.process("ring", new Ringing()).fromEvents().sink("out", Codecs.strings()));
            assertThat(pass(one)).isEqualTo(fromMs == 10 ? Passing.APPLIED : Passing.WAITS_FOR_TIMERS);
        }
    }

    @Test
    void aWindowThatFeedsAFunctionClosesBeforeAnEventThatAnUpgradeSendsThere() {
        OneBin one = new OneBin(0, 1 << 20, in -> appendForEvents(counts(in)));
        one.upgrade(2, 11, in -> {
            counts(in);
            appendForEvents(in);
        });
        one.applyInTurn(Event.of(1, "b", "x"));

        assertThat(pass(one)).isEqualTo(Passing.APPLIED);
        assertThat(one.outputs.get(1)).containsExactly("11 b=1x");
    }

    private static KeyedStream<String, String> counts(KeyedStream<String, String> in) {
        return in.window("counts", Windows.tumbling(Duration.ofMillis(10)), Aggregate.count())
                .map(count -> count.value().toString());
    }

    private static void appendForEvents(KeyedStream<String, String> in) {
        in.process("append", new Appending()).fromEvents().sink("out", Codecs.strings());
    }

    @Test
    void timersThatOnlyForgetHoldUpNoSink() {
        OneBin one = withTimers(in -> in.dropRepeats("new", value -> value, Codecs.strings(), LIFE)
                .process("append", new Appending(), TEXT.expiresAfter(LIFE))
                .sink("out", Codecs.strings()));

        assertThat(pass(one)).isEqualTo(Passing.APPLIED);
        assertThat(one.outputs.get(1)).containsExactly("1 a=x", "1 b=x", "11 b=x");
    }
}
