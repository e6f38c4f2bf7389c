package dev.tidewater.core.worker;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Params;

/// A job whose events may pass its timers: they go to a sink that no timer can reach. A subclass says what rings.
abstract class EchoAndRing implements Job, KeyedFunction<byte[], byte[], Long> {
    @Override
    public String name() {
        return "ringing";
    }

    @Override
    public void define(Flow flow, Params params) {
        KeyedStream<byte[], byte[]> in = flow.source("in", Codecs.bytes(), Codecs.bytes());
        in.sink("echoes", Codecs.bytes());
        in.process("ring", this).sink("rings", Codecs.longs());
    }
}
