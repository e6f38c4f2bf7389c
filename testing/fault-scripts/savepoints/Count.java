import dev.tidewater.api.*;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/// Counts each key's events, with a timer for an hour after every hundredth. A later stage counts all events by their
/// key's last character, in windows of 10 s.
public class Count implements Job {
    static final ValueState<Long> COUNT = new ValueState<>("count", Codecs.longs());

    public String name() {
        return "count";
    }

    public void define(Flow flow, Params params) {
        var counts = flow.source("in", Codecs.strings(), Codecs.strings())
                .process("count", new KeyedFunction<String, String, String>() {
                    public List<State> states() {
                        return List.of(COUNT);
                    }

                    public void onEvent(String value, Context<String, String> context) {
                        long count = Objects.requireNonNullElse(context.get(COUNT), 0L) + 1;
                        context.put(COUNT, count);
                        if (count % 100 == 1) {
                            context.setTimer(context.timeMs() + 3_600_000, count);
                        }
                        context.emit(Long.toString(count));
                    }

                    public void onTimer(long tag, Context<String, String> context) {}
                });
        counts.sink("out", Codecs.strings());
        counts.mapWithKey((key, _) -> key.substring(key.length() - 1))
                .keyBy("digits", digit -> digit, Codecs.strings(), Codecs.strings())
                .window("tens", Windows.tumbling(Duration.ofSeconds(10)), Aggregate.count())
                .map(Object::toString)
                .sink("tens", Codecs.strings());
    }
}
