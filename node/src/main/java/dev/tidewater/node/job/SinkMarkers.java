package dev.tidewater.node.job;

import dev.tidewater.core.log.Partition;
import dev.tidewater.kafka.BlockingLog;
import dev.tidewater.kafka.Fencing;
import dev.tidewater.kafka.SinkLabels;
import dev.tidewater.kafka.Topics;

/// Keeps other jobs off an empty sink that could not be given a label. A marker, which no consumer sees, makes it one
/// that has been written to. It names no job, so it must come after the job's record.
public final class SinkMarkers {
    private SinkMarkers() {}

    public static void putUnlessLabelled(Topics kafka, String job, Fencing fencing, String sink) {
        if (!new SinkLabels(kafka, job).hasLabel(sink)
                && kafka.endOffsets(sink).stream().allMatch(end -> end == 0)) {
            BlockingLog.mark(kafka, fencing, new Partition(sink, 0));
        }
    }
}
