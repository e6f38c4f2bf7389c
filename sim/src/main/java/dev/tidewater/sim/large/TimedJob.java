package dev.tidewater.sim.large;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Params;
import dev.tidewater.api.Partitioning;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import java.util.List;

/// Answers each event with its time, and sends one in a hundred through an exchange, as the fleet's alerts are.
///
/// @param work spends an event's simulated time
record TimedJob(String name, Runnable work) implements Job {
    static final String INPUT = "in";
    static final String ANSWERS = "answers";

    private static final ValueState<Long> LAST = new ValueState<>("last", Codecs.longs());

    @Override
    public void define(Flow flow, Params params) {
        var answers = flow.source(INPUT, Codecs.strings(), Codecs.strings(), Partitioning.JAVA)
                .process("answer", new KeyedFunction<String, String, Long>() {
                    @Override
                    public List<State> states() {
                        return List.of(LAST);
                    }

                    @Override
                    public void onEvent(String value, Context<String, Long> context) {
                        context.put(LAST, context.timeMs());
                        work.run();
                        context.emit(context.timeMs());
                    }
                });
        answers.map(String::valueOf).sink(ANSWERS, Codecs.strings());
        answers.filter(timeMs -> timeMs % 100 == 0)
                .keyBy("again", String::valueOf, Codecs.strings(), Codecs.longs())
                .map(String::valueOf)
                .sink("alerts", Codecs.strings());
    }
}
