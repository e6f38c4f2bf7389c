import dev.tidewater.api.*;

/// Copies a source to a sink. With the parameter `more`, it does so for a second one too.
public class Widened implements Job {
    public String name() {
        return "widened";
    }

    public void define(Flow flow, Params params) {
        var text = Codecs.strings();
        flow.source("in", text, text).sink("out", text);
        if (!params.text("more", "").isEmpty()) {
            flow.source("more-in", text, text).sink("more-out", text);
        }
    }
}
