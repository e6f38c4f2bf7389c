import dev.tidewater.api.*;

/// Keeps each key's latest value in a compacted sink.
public class Latest implements Job {
    public String name() {
        return "latest";
    }

    public void define(Flow flow, Params params) {
        var text = Codecs.strings();
        flow.source("in", text, text).sink("values", value -> value, text).compacted();
    }
}
