package dev.tidewater.core.worker;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;

/// Sends each event on to its one sink.
public final class Echo implements Job {
    public static final int SINK = 1;

    @Override
    public String name() {
        return "echo";
    }

    @Override
    public void define(Flow flow, Params params) {
        flow.source("in", Codecs.bytes(), Codecs.bytes()).sink("out", Codecs.bytes());
    }
}
