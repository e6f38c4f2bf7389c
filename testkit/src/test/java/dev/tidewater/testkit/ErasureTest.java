package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Params;
import dev.tidewater.api.Windowed;
import dev.tidewater.api.Windows;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ErasureTest {
    private static final Codec<String> TEXT = Codecs.strings();

    /// Joins up a minute's values by their keys, and in a second stage by the values themselves.
    private static final class Joining implements Job {
        @Override
        public String name() {
            return "joining";
        }

        @Override
        public void define(Flow flow, Params params) {
            KeyedStream<String, String> input = flow.source("in", TEXT, TEXT);
            joinUp(input, "by-key");
            joinUp(input.keyBy("values", value -> value, TEXT, TEXT), "by-value");
        }

        private static void joinUp(KeyedStream<String, String> values, String name) {
            values.window(name, Windows.tumbling(Duration.ofMinutes(1)), Aggregate.reduce(TEXT, String::concat))
                    .map(Windowed::value)
                    .sink(name, TEXT);
        }
    }

    private final JobTester tester = new JobTester(Joining::new);

    private void eraseAmidInput(String... stages) {
        tester.send("in", "a", "a");
        tester.send("in", "b", "b");
        tester.erase("a", TEXT, stages);
        tester.send("in", "b", "a");
        tester.advance(Duration.ofMinutes(2));
    }

    @Test
    void aKeyLosesItsWindowsInEveryStageAndBeginsAgain() {
        eraseAmidInput();

        assertThat(tester.output("by-key", TEXT, TEXT))
                .extracting(Emitted::key, Emitted::value)
                .containsExactly(tuple("b", "ba"));
        assertThat(tester.output("by-value", TEXT, TEXT))
                .extracting(Emitted::value)
                .containsExactly("a", "b");
    }

    @Test
    void otherStagesKeepItIfOneIsNamed() {
        eraseAmidInput("in");

        assertThat(tester.output("by-key", TEXT, TEXT)).extracting(Emitted::key).containsExactly("b");
        assertThat(tester.output("by-value", TEXT, TEXT))
                .extracting(Emitted::value)
                .containsExactly("aa", "b");
    }

    @Test
    void nothingIsLeftOfIt() {
        tester.send("in", "a", "a");
        tester.advance(Duration.ofSeconds(1));
        assertThat(tester.stateSize()).isPositive();

        tester.erase("a", TEXT);

        assertThat(tester.stateSize()).isZero();
    }

    @Test
    void anUnknownStageIsRefused() {
        assertThatThrownBy(() -> tester.erase("a", TEXT, "by-key")).hasMessage("the job has no stage 'by-key'");
    }
}
