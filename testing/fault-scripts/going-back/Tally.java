import dev.tidewater.api.*;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/// Appends the count of its key's inputs to each value, in a source, a later stage and a bridge. The source's events
/// also set timers, which have a count of their own. A call fills the heap while a file names its place and number.
public final class Tally implements Job {
    private record Count(String place) implements KeyedFunction<String, String, String> {
        private static final ValueState<Long> EVENTS = new ValueState<>("events", Codecs.longs());
        private static final ValueState<Long> TIMERS = new ValueState<>("timers", Codecs.longs());

        @Override
        public List<State> states() {
            return List.of(EVENTS, TIMERS);
        }

        @Override
        public void onEvent(String value, Context<String, String> context) {
            long number = Long.parseLong(value.split(" ")[0]);
            sicken(place, number);
            if (place.equals("first")) {
                context.setTimer(context.timeMs() + 2_000, number);
            }
            context.emit(value + " " + next(EVENTS, context));
        }

        @Override
        public void onTimer(long number, Context<String, String> context) {
            sicken("timer", number);
            context.emit(number + " " + next(TIMERS, context));
        }

        private static long next(ValueState<Long> state, Context<String, String> context) {
            Long before = context.get(state);
            long count = before == null ? 1 : before + 1;
            context.put(state, count);
            return count;
        }

        private static void sicken(String place, long number) {
            if (number < 0 && Files.exists(Path.of(System.getenv("SICK_MARKS"), place + number))) {
                for (var held = new ArrayList<long[]>(); ; ) held.add(new long[1_000]);
            }
        }
    }

    @Override
    public String name() {
        return "tally";
    }

    @Override
    public void define(Flow flow, Params params) {
        var text = Codecs.strings();
        String version = params.text("version", "v1");
        var first = flow.source("in", text, text).process("count", new Count("first"));
        first.fromTimers().sink("timed", text);
        var counted = first.fromEvents().map(value -> value.replace(" ", " " + version + " "));
        counted.sink("counted", text);
        counted.keyBy("digits", value -> value.substring(value.length() - 1), text, text)
                .process("count-digits", new Count("later"))
                .sink("regrouped", text);
        flow.bridge("outside", text, text, BridgeTime.ownTimestamps(Duration.ofSeconds(2), BridgeTime.Late.COUNT_ON_ARRIVAL))
                .process("count-bridged", new Count("bridged"))
                .sink("bridged", text);
    }
}
