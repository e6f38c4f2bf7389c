package dev.tidewater.core.model;

import dev.tidewater.core.log.Partition;
import dev.tidewater.internal.graph.CallNames;

/// One [call][dev.tidewater.api.KeyedStream#call] of a job. Its topics outlast resizes and restores.
///
/// @param partitions of its requests, and of the log of its progress
public record CallSite(CallNames names, int partitions) {
    public String name() {
        return names.name();
    }

    public Partition requests(int index) {
        return new Partition(names.requests(), index);
    }

    public Partition progress(int index) {
        return new Partition(names.progress(), index);
    }
}
