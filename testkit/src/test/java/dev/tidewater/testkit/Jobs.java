package dev.tidewater.testkit;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Params;
import dev.tidewater.api.State;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/// Small jobs over text, from topic `in` to topic `out`.
final class Jobs {
    static final Codec<String> TEXT = Codecs.strings();

    private Jobs() {}

    static Job job(Consumer<Flow> definition) {
        return new Job() {
            @Override
            public String name() {
                return "job";
            }

            @Override
            public void define(Flow flow, Params params) {
                definition.accept(flow);
            }
        };
    }

    static Job pipe(Function<KeyedStream<String, String>, KeyedStream<String, ?>> middle) {
        return job(flow -> middle.apply(flow.source("in", TEXT, TEXT))
                .map(Object::toString)
                .sink("out", TEXT));
    }

    static JobTester tester(Function<KeyedStream<String, String>, KeyedStream<String, ?>> middle) {
        return new JobTester(() -> pipe(middle));
    }

    /// A function whose timers emit their tags.
    static KeyedFunction<String, String, String> function(
            BiConsumer<String, Context<String, String>> onEvent, State... states) {
        return new KeyedFunction<>() {
            @Override
            public List<State> states() {
                return List.of(states);
            }

            @Override
            public void onEvent(String value, Context<String, String> context) {
                onEvent.accept(value, context);
            }

            @Override
            public void onTimer(long tag, Context<String, String> context) {
                context.emit("timer" + tag);
            }
        };
    }

    static void sendAt(JobTester tester, long timeMs, String value) {
        tester.advanceTo(timeMs);
        tester.send("in", "k", value);
    }

    /// A sink's records, each as `value@time`.
    static List<String> seen(JobTester tester, String topic) {
        return tester.output(topic, TEXT, TEXT).stream()
                .map(each -> each.value() + "@" + each.timeMs())
                .toList();
    }
}
