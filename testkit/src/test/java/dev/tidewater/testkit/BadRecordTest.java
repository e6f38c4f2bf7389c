package dev.tidewater.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Params;
import dev.tidewater.api.State;
import dev.tidewater.internal.guard.InputId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BadRecordTest {
    private static final class Risky implements Job, KeyedFunction<String, String, String> {
        @Override
        public String name() {
            return "risky";
        }

        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings())
                    .process("risk", this)
                    .sink("out", Codecs.strings());
        }

        @Override
        public List<State> states() {
            return List.of();
        }

        @Override
        public void onEvent(String value, Context<String, String> context) {
            context.emit(value);
            switch (value) {
                case "linkage" -> throw new NoClassDefFoundError("Rare");
                case "array" -> context.emit("" + new long[Integer.MAX_VALUE].length);
                case "heap" -> throw new OutOfMemoryError("Java heap space");
                case "deep" -> context.emit("" + depth(30_000));
                case "bottomless" -> context.emit("" + depth(-1));
                case "vast" -> {
                    String large = "x".repeat(1 << 20);
                    while (true) {
                        context.emit(large);
                    }
                }
                default -> {}
            }
        }

        private static int depth(int left) {
            return left == 0 ? 0 : 1 + depth(left - 1);
        }
    }

    private final JobTester job = new JobTester(Risky::new);

    private List<String> output() {
        return job.output("out", Codecs.strings(), Codecs.strings()).stream()
                .map(Emitted::value)
                .toList();
    }

    @ParameterizedTest
    @CsvSource({"linkage, NoClassDefFoundError", "array, OutOfMemoryError", "bottomless, StackOverflow", "vast, outputs"
    })
    void aRecordThatWouldEndAWorkerIsRejected(String value, String reason) {
        job.send("in", "key", value);
        job.send("in", "key", "next");
        assertThat(output()).containsExactly("next");
        assertThat(job.rejects())
                .singleElement()
                .extracting(Output::reason)
                .asString()
                .contains(reason);
    }

    @Test
    void anInputThatWouldParkItsBinFailsTheTest() {
        assertThatThrownBy(() -> {
                    job.send("in", "key", "heap");
                    output();
                })
                .hasMessageContaining("parks its bin");
    }

    @Test
    void deepRecursionGivesItsOutputOnAnyThread() {
        job.send("in", "key", "deep");
        assertThat(output()).containsExactly("deep", "30000");
    }

    @Test
    void theReferenceRejectsWhatAClusterHasDecidedToAlthoughItWouldSucceed() {
        List<Output> outputs = new ArrayList<>();
        Reference reference = new Reference(Flow.graphOf(new Risky(), Map.of()), 1, (_, _) -> 0, outputs::add);
        Lane lane = new Lane(0, 0);
        Decisions decisions = new Decisions();
        decisions.add(0, InputId.of(5, Causes.ofEvent(lane, 1)), "it took too long");
        reference.follow(decisions);
        for (int offset = 0; offset < 3; offset++) {
            reference.accept(lane, Input.event(offset, 5, "key".getBytes(UTF_8), "fine".getBytes(UTF_8)));
        }
        assertThat(outputs).extracting(Output::reason).containsExactly(null, "it took too long", null);
    }
}
