import dev.tidewater.api.*;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/// Lists each key's inputs in a source, its timers, a later stage and a bridge. An input is answered with its number,
/// and a negative one with its key's whole list.
public final class Roll implements Job {
    private record Note(boolean setsTimers) implements KeyedFunction<String, String, String> {
        private static final ValueState<String> EVENTS = new ValueState<>("events", Codecs.strings());
        private static final ValueState<String> TIMERS = new ValueState<>("timers", Codecs.strings());

        @Override
        public List<State> states() {
            return List.of(EVENTS, TIMERS);
        }

        @Override
        public void onEvent(String value, Context<String, String> context) {
            long number = Long.parseLong(value.split(" ")[0]);
            if (setsTimers) {
                context.setTimer(context.timeMs() + 2_000, number);
            }
            note(EVENTS, number, context);
        }

        @Override
        public void onTimer(long number, Context<String, String> context) {
            note(TIMERS, number, context);
        }

        private static void note(ValueState<String> state, long number, Context<String, String> context) {
            String list = Objects.requireNonNullElse(context.get(state), "");
            if (number < 0) {
                context.emit(number + list);
            } else {
                context.put(state, list + " " + number);
                context.emit(Long.toString(number));
            }
        }
    }

    @Override
    public String name() {
        return "roll";
    }

    @Override
    public void define(Flow flow, Params params) {
        var text = Codecs.strings();
        var first = flow.source("in", text, text, Partitioning.valueOf(params.text("partitioning", "ANY")))
                .process("first", new Note(true));
        first.fromTimers().sink("timed", text);
        first.fromEvents().sink("counted", text);
        first.fromEvents()
                .keyBy("rests", value -> "r" + Math.floorMod(Long.parseLong(value.split(" ")[0]), 100), text, text)
                .process("later", new Note(false))
                .sink("regrouped", text);
        flow.bridge("outside", text, text, BridgeTime.ownTimestamps(Duration.ofSeconds(2), BridgeTime.Late.COUNT_ON_ARRIVAL))
                .process("bridged", new Note(false))
                .sink("bridged", text);
    }
}
