import dev.tidewater.api.*;

/** Gives the length of each value of "uploads", which is a source or a bridge as the parameter input says. */
public final class SizeJob implements Job {
    public String name() {
        return "size";
    }

    public void define(Flow flow, Params params) {
        var text = Codecs.strings();
        (params.text("input", "source").equals("bridge") ? flow.bridge("uploads", text, text, BridgeTime.arrival()) : flow.source("uploads", text, text))
                .map(value -> "" + value.length())
                .sink("sizes", text);
    }
}
