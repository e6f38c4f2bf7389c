package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Default;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.State;
import dev.tidewater.api.TimeToLive;
import dev.tidewater.api.Timeouts;
import dev.tidewater.api.ValueState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/// An upgrade meets the values and timers of all earlier versions, and not only those of the last.
class EarlierVersionsTest {
    private static final ValueState<Long> COUNT = new ValueState<>("count", Codecs.longs());
    private static final ValueState<String> LAST = new ValueState<>("last", Codecs.strings());
    private static final Supplier<Job> PLAIN = job(new Visits(COUNT));
    private static final Supplier<Job> EXPIRING = job(new Visits(COUNT, LAST), LAST.expiresAfter(Duration.ofHours(1)));

    private static class Visits implements KeyedFunction<String, String, String> {
        private final List<State> states;

        Visits(State... states) {
            this.states = List.of(states);
        }

        @Override
        public List<State> states() {
            return states;
        }

        @Override
        public void onEvent(String page, Context<String, String> context) {
            long count = Objects.requireNonNullElse(context.get(COUNT), 0L) + 1;
            context.put(COUNT, count);
            context.emit(count + (states.contains(LAST) ? " after " + context.get(LAST) : ""));
            if (states.contains(LAST)) {
                context.put(LAST, page);
            }
        }
    }

    private static final class Timed extends Visits {
        Timed(State... states) {
            super(states);
        }

        @Override
        public void onTimer(long tag, Context<String, String> context) {
            context.emit("timer " + tag);
        }
    }

    record Bare(long cents) {}

    static final class Limited {
        long cents;
        long limit = 500;
    }

    record Strict(long cents, long limit) {}

    record Lenient(long cents, @Default("500") long limit) {}

    record Tagged(long cents, List<String> tags) {}

    record Copied(long cents, List<String> tags) {
        Copied {
            tags = List.copyOf(tags);
        }
    }

    @Test
    void aFieldThatAnEarlierVersionLackedKeepsItsDefault() {
        JobTester tester = new JobTester(holding(Bare.class));
        tester.upgrade(holding(Limited.class));

        assertThatThrownBy(() -> tester.upgrade(holding(Strict.class))).hasMessageContaining("has gained limit");
        tester.upgrade(holding(Lenient.class));
    }

    @Test
    void aConstructorMayDemandSuchAFieldOnceTheStateHasBeenDropped() {
        JobTester tester = new JobTester(holding(Bare.class));
        tester.upgrade(holding(Tagged.class));

        assertThatThrownBy(() -> tester.upgrade(holding(Copied.class))).hasMessageContaining("has gained tags");
        tester.upgrade(holding(Tagged.class), Map.of(), "visits/account");
        tester.upgrade(holding(Copied.class));
    }

    @Test
    void aJobGoesBackFromAStateThatExpiresAndForwardAgain() {
        JobTester tester = new JobTester(PLAIN);
        tester.send("in", "ana", "a");
        tester.upgrade(EXPIRING);
        tester.send("in", "ana", "b");
        tester.send("in", "bo", "b");
        tester.upgrade(PLAIN, Map.of(), "visits/last");
        tester.send("in", "ana", "c");
        tester.advance(Duration.ofMinutes(30));
        tester.upgrade(EXPIRING);
        tester.send("in", "ana", "d");
        tester.advance(Duration.ofMinutes(45));
        tester.send("in", "ana", "e");
        tester.advance(Duration.ofHours(2));
        tester.send("in", "ana", "f");

        assertThat(answers(tester))
                .containsExactly("1", "2 after null", "3", "4 after null", "5 after d", "6 after null");
        assertThat(tester.rejects()).isEmpty();
    }

    @Test
    void aFunctionNeverGetsTheTimersOfADroppedState() {
        JobTester tester = new JobTester(EXPIRING);
        tester.send("in", "ana", "a");

        assertThatThrownBy(() -> tester.upgrade(job(new Timed(COUNT)), Map.of(), "visits/last"))
                .hasMessageContaining("list Timeouts.STATE");
        tester.upgrade(PLAIN, Map.of(), "visits/last");
        assertThatThrownBy(() -> tester.upgrade(job(new Timed(COUNT)))).hasMessageContaining("list Timeouts.STATE");
        tester.upgrade(EXPIRING);
        tester.send("in", "ana", "b");
        tester.upgrade(job(new Timed(COUNT, Timeouts.STATE)), Map.of(), "visits/last");
        tester.advance(Duration.ofHours(2));

        assertThat(answers(tester)).containsExactly("1 after null", "2 after null");
        assertThat(tester.rejects()).isEmpty();
    }

    private static List<String> answers(JobTester tester) {
        return tester.output("out", Codecs.strings(), Codecs.strings()).stream()
                .filter(output -> output.key().equals("ana"))
                .map(Emitted::value)
                .toList();
    }

    private static Supplier<Job> holding(Class<?> type) {
        return job(new Visits(COUNT, new ValueState<>("account", Codecs.json(type))));
    }

    private static Supplier<Job> job(Visits function, TimeToLive... lives) {
        return () -> Jobs.pipe(pages -> pages.process("visits", function, lives));
    }
}
