import dev.tidewater.api.*;
import java.time.Duration;

/** Bridges "events" to "out". With the parameter gap, "out" gets the number of records in each session instead. */
public final class PassJob implements Job {
    public String name() {
        return "pass";
    }

    public void define(Flow flow, Params params) {
        var text = Codecs.strings();
        var events = flow.bridge("events", text, text, BridgeTime.ownTimestamps(Duration.ofMillis(250), BridgeTime.Late.COUNT_ON_ARRIVAL));
        Duration gap = params.duration("gap", Duration.ZERO);
        (gap.isZero() ? events : events.sessions("sessions", gap, Aggregate.count()).map(session -> "" + session.value())).sink("out", text);
    }
}
