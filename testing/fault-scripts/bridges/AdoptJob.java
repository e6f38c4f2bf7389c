import dev.tidewater.api.*;

/** Gives each record of "events" its number within its key, in the existing topic "out". */
public final class AdoptJob implements Job {
    public String name() {
        return "adopt";
    }

    public void define(Flow flow, Params params) {
        var text = Codecs.strings();
        var counts = flow.bridge("events", text, text, BridgeTime.arrival()).aggregate("counts", Aggregate.count());
        flow.startAtGroup("events", params.text("group", "former"));
        if (params.text("plain", "").isEmpty()) {
            // Brokers forget a producer at once if its timestamps are as old as these.
            counts.sink("out", count -> "" + count, text).timestamp(count -> count).adopt();
        } else {
            counts.map(count -> "" + count).sink(params.text("plain", ""), text);
        }
        if (!params.text("second", "").isEmpty()) {
            counts.sink(params.text("second", ""), count -> "" + count, text).adopt();
        }
    }
}
