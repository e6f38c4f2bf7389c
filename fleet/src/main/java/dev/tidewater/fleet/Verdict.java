package dev.tidewater.fleet;

/// What the model made of an event: the fields of a `Score` message.
record Verdict(long seq, long timeMs, long count, int score, boolean anomalous, long sentUs) {}
