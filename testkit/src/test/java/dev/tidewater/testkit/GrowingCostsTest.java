package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.MapState;
import dev.tidewater.api.Params;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/// What a key holds must follow its live values, and not its traffic.
class GrowingCostsTest {
    private static final ValueState<Long> OPENED = new ValueState<>("opened", Codecs.longs());

    private static final class Door implements KeyedFunction<String, String, String> {
        @Override
        public List<State> states() {
            return List.of(OPENED);
        }

        @Override
        public void onEvent(String move, Context<String, String> context) {
            if (move.equals("open")) {
                context.put(OPENED, context.timeMs());
            } else {
                context.remove(OPENED);
            }
        }
    }

    private record Doors(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            flow.source("moves", Codecs.strings(), Codecs.strings())
                    .process("door", new Door(), OPENED.expiresAfter(Duration.ofDays(30)))
                    .sink("out", Codecs.strings());
        }
    }

    @Test
    void aRemovedValueWithATimeToLiveLeavesNothingThatAddsUp() {
        JobTester tester = new JobTester(() -> new Doors("doors"));
        for (int time = 0; time < 100; time++) {
            tester.send("moves", "van", "open");
            tester.send("moves", "van", "shut");
            tester.advance(Duration.ofSeconds(1));
        }

        assertThat(tester.stateSize()).as("the state of one shut door").isLessThan(10);
    }

    /// Puts or removes the order that an event names, and says which ones the key has.
    private static final class Orders implements KeyedFunction<String, Long, String> {
        static final int IDS = 40;
        static final MapState<Long, Long> OPEN = new MapState<>("open", Codecs.longs(), Codecs.longs());

        @Override
        public List<State> states() {
            return List.of(OPEN);
        }

        @Override
        public void onEvent(Long order, Context<String, String> context) {
            if (order > 0) {
                context.put(OPEN, order, order);
            } else {
                context.remove(OPEN, -order);
            }
            context.emit(LongStream.rangeClosed(1, IDS)
                    .filter(id -> context.get(OPEN, id) != null)
                    .boxed()
                    .toList()
                    .toString());
        }
    }

    private record Shop(String name, Duration life) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            flow.source("orders", Codecs.strings(), Codecs.longs())
                    .process("orders", new Orders(), Orders.OPEN.expiresAfter(life))
                    .sink("out", Codecs.strings());
        }
    }

    @Test
    void aMapsNewEntriesTakeOverTheTimersOfRemovedOnes() {
        JobTester tester = new JobTester(() -> new Shop("shop", Duration.ofDays(30)));
        for (long order = 1; order < 100; order++) {
            tester.send("orders", "ann", order + 1);
            tester.send("orders", "ann", -order);
            tester.advance(Duration.ofSeconds(1));
        }

        assertThat(tester.stateSize()).isLessThan(10);
    }

    @Test
    void entriesExpireOnTimeWhoeverHadTheirTimers() {
        long lifeMs = 300;
        JobTester tester = new JobTester(() -> new Shop("shop", Duration.ofMillis(lifeMs)));
        Random random = new Random(1);
        Map<Long, Long> putMs = new TreeMap<>();
        List<String> right = new ArrayList<>();
        long nowMs = 0;
        for (int step = 0; step < 1_000; step++) {
            nowMs += random.nextInt(12);
            long timeMs = nowMs;
            long order = 1L + random.nextInt(Orders.IDS);
            boolean puts = random.nextInt(10) < (step / 100 % 2 == 0 ? 8 : 2);
            tester.advanceTo(timeMs);
            tester.send("orders", "ann", puts ? order : -order);
            putMs.compute(order, (_, _) -> puts ? timeMs : null);
            putMs.values().removeIf(sinceMs -> sinceMs + lifeMs <= timeMs);
            right.add(putMs.keySet().toString());
        }
        tester.advanceTo(nowMs + lifeMs);

        assertThat(tester.output("out", Codecs.strings(), Codecs.strings()))
                .extracting(Emitted::value)
                .isEqualTo(right);
        assertThat(tester.rejects()).isEmpty();
        assertThat(tester.stateSize()).isZero();
    }

    @Test
    @KnownBug(id = "expiry-2", failsWith = "the state of doors that are never opened again")
    void aKeyThatNeverComesBackLeavesNothing() {
        JobTester tester = new JobTester(() -> new Doors("doors"));
        for (int van = 0; van < 100; van++) {
            tester.send("moves", "van" + van, "open");
            tester.send("moves", "van" + van, "shut");
        }

        assertThat(tester.stateSize())
                .as("the state of doors that are never opened again")
                .isLessThan(10);
    }
}
