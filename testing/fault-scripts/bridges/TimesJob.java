import dev.tidewater.api.*;
import java.time.Duration;
import java.util.List;

/**
 * Bridges "events". "times" gets each value's first word with its logical time, "counts" gets the start and the count of each
 * key's windows, and "rekeyed" gets the same as "times", but through a later stage.
 */
public final class TimesJob implements Job {
    public String name() {
        return "times";
    }

    // Begin of what needs 0.5.0.
    private static BridgeTime timeOf(Params params) {
        String late = params.text("late", "COUNT_ON_ARRIVAL");
        Duration lateness = params.duration("lateness", Duration.ofMillis(250));
        return late.equals("none") ? BridgeTime.arrival() : BridgeTime.ownTimestamps(lateness, BridgeTime.Late.valueOf(late));
    }
    // End of what needs 0.5.0.

    public void define(Flow flow, Params params) {
        var text = Codecs.strings();
        var events = flow.bridge("events", text, text, timeOf(params));
        var timed = events.process("clock", new KeyedFunction<String, String, String>() {
            public List<State> states() {
                return List.of();
            }

            public void onEvent(String value, Context<String, String> context) {
                context.emit(value.split(" ", 2)[0] + " " + context.timeMs());
            }
        });
        timed.sink("times", text);
        timed.keyBy("again", value -> "all", text, text).sink("rekeyed", text);
        events.window("windows", Windows.tumbling(params.duration("window", Duration.ofSeconds(10))), Aggregate.count())
                .map(window -> window.startMs() + " " + window.value())
                .sink("counts", text);
    }
}
