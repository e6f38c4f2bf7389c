package dev.tidewater.broker;

import java.util.Map;

/// What one broker's metadata, or its memory, proves of the others' disks.
///
/// @param offsets for each broker, one that its copy of the metadata is known to have held
record Reached(Map<Integer, Long> offsets) {
    /// The report, with a lack if its disk is older than that.
    ///
    /// @param synced how many of the first brokers had synced what they held. Only a controller does so unasked
    Report judge(int broker, int synced, Report report) {
        boolean isOld = broker < synced && report.metadata().offset() <= offsets.getOrDefault(broker, -1L);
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
