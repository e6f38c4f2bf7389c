package dev.tidewater.core.log;

import java.util.concurrent.TimeUnit;

/// What Kafka removes from a topic, by that topic's settings.
///
/// @param keepsEveryKey whether it is compacted and never expires, so that it always holds each key's latest value
/// @param tombstoneMs for how long compaction leaves a record with a null value, at least
public record Cleanup(boolean keepsEveryKey, long tombstoneMs) {
    /// Compaction alone, with Kafka's defaults.
    public static final Cleanup COMPACTED = new Cleanup(true, TimeUnit.DAYS.toMillis(1));

    /// For a topic whose settings the job may not read.
    public static final Cleanup UNTOLD = new Cleanup(false, 0);
}
