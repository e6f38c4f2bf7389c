import dev.tidewater.api.*;
import java.util.List;
import java.util.Objects;

/// Answers each event with the number of events that its key has had.
public class Count implements Job {
    static final ValueState<Long> COUNT = new ValueState<>("count", Codecs.longs());

    public String name() {
        return "count";
    }

    public void define(Flow flow, Params params) {
        flow.source("in", Codecs.strings(), Codecs.strings())
                .process("count", new KeyedFunction<String, String, String>() {
                    public List<State> states() {
                        return List.of(COUNT);
                    }

                    public void onEvent(String value, Context<String, String> context) {
                        long count = Objects.requireNonNullElse(context.get(COUNT), 0L) + 1;
                        context.put(COUNT, count);
                        context.emit(Long.toString(count));
                    }
                })
                .sink("out", Codecs.strings());
    }
}
