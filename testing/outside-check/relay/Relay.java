import dev.tidewater.api.*;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/// Passes numbers through three stages, each of which appends its key's count and the time. A number decides which
/// sinks and exchanges it reaches. One in 11 throws an `Error` in some stage, but only on a worker that is marked sick.
public final class Relay implements Job {
    static final Codec<String> TEXT = Codecs.strings();

    static long number(String value) {
        return Long.parseLong(value.split(" ")[0]);
    }

    record Count(int stage) implements KeyedFunction<String, String, String> {
        private static final ValueState<Long> EVENTS = new ValueState<>("events", Codecs.longs());

        @Override
        public List<State> states() {
            return List.of(EVENTS);
        }

        @Override
        public void onEvent(String value, Context<String, String> context) {
            Long before = context.get(EVENTS);
            long count = before == null ? 1 : before + 1;
            context.put(EVENTS, count);
            context.emit(value + " " + count + " " + context.timeMs());
            if (number(value) % 33 == stage && Files.exists(Path.of(System.getenv("CLOCK_FILE") + ".sick"))) {
                throw new LinkageError("this worker is sick");
            }
        }
    }

    @Override
    public String name() {
        return "relay";
    }

    @Override
    public void define(Flow flow, Params params) {
        stages(flow, params);
    }

    /// Returns the first stage's output.
    static KeyedStream<String, String> stages(Flow flow, Params params) {
        params.text("release", "");
        var partitioning = params.text("partitioning", "any").equals("java") ? Partitioning.JAVA : Partitioning.ANY;
        var first = flow.source("in", TEXT, TEXT, partitioning).process("count-0", new Count(0));
        first.filter(value -> number(value) % 4 < 2).sink("first", TEXT);

        var second = first.filter(value -> number(value) % 2 == 0)
                .keyBy("groups", value -> "g" + number(value) % 37, TEXT, TEXT)
                .process("count-1", new Count(1));
        second.filter(value -> number(value) % 5 < 3).sink("second", TEXT);
        second.filter(value -> number(value) % 5 > 1)
                .keyBy("heaps", value -> "h" + number(value) % 13, TEXT, TEXT)
                .process("count-2", new Count(2))
                .sink("third", TEXT);

        Windows<String> windows = Windows.tumbling(Duration.ofSeconds(3));
        var counts = first.window("per-key", windows, Aggregate.count()).map(count -> count.startMs() + " " + count.value());
        counts.sink("each", TEXT);
        counts.keyBy("starts", value -> "w" + number(value), TEXT, TEXT)
                .window("per-start", windows, Aggregate.measuring(
                        Measure.count("keys"), Measure.sum("events", (String value) -> Long.parseLong(value.split(" ")[1]))))
                .map(total -> total.value().get("keys") + " " + total.value().get("events"))
                .sink("totals", TEXT);
        return first;
    }
}
