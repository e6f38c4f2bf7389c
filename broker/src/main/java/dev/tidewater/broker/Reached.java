package dev.tidewater.broker;

import java.util.HashMap;
import java.util.Map;

/// What one broker's metadata, or its memory, proves of the others' disks.
///
/// @param offsets for each broker, one that its copy of the metadata is known to have held
record Reached(Map<Integer, Long> offsets) {
    Reached and(Reached other) {
        Map<Integer, Long> both = new HashMap<>(offsets);
        other.offsets.forEach((broker, offset) -> both.merge(broker, offset, Math::max));
        return new Reached(both);
    }

    /// The report, with a lack if its disk is older than that. Only a controller syncs its copy of the metadata.
    Report judge(int broker, int voters, Report report) {
        boolean isOld = broker < voters && report.metadata().offset() <= offsets.getOrDefault(broker, -1L);
        return isOld && report.lack() == null
                ? new Report(
                        report.clusterId(),
                        report.running(),
                        "is older than the one that it last ran on",
                        report.metadata(),
                        report.stalledAt(),
                        report.election(),
                        report.waived())
                : report;
    }
}
