package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Params;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.testing.KnownBug;
import java.time.Duration;
import java.util.List;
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
    @KnownBug(id = "expiry-2", failsWith = "the state of one shut door")
    void aRemovedValueWithATimeToLiveLeavesNothingThatAddsUp() {
        JobTester tester = new JobTester(() -> new Doors("doors"));
        for (int time = 0; time < 100; time++) {
            tester.send("moves", "van", "open");
            tester.send("moves", "van", "shut");
            tester.advance(Duration.ofSeconds(1));
        }

        assertThat(tester.stateSize()).as("the state of one shut door").isLessThan(10);
    }
}
