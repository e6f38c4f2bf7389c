import dev.tidewater.api.*;

/** Writes each record of "in" to "out". The script adds a call that adopts that topic. */
public final class Echo implements Job {
    public String name() {
        return "echo";
    }

    public void define(Flow flow, Params params) {
        flow.source("in", Codecs.bytes(), Codecs.bytes(), Partitioning.JAVA).sink("out", value -> value, Codecs.bytes());
    }
}
