package dev.tidewater.core.model;

import dev.tidewater.internal.graph.Graph;
/// A topic that Tidewater creates. All are stamped by the broker's clock.
///
/// @param isCompactedSink whether it is a sink that Kafka compacts, and that is never trimmed

public record Topic(String name, int partitions, Use use, boolean isCompactedSink) {
    /// The largest batch of a source, and the largest record that is read from a compressed one. It holds the copy of
    /// any input that is not too large for the job.
    public static final int MAX_INPUT_BYTES = Graph.MAX_RECORD_BYTES + (64 << 10);

    /// Stands in for the contents of a compressed record that is larger. It also marks what a bridge sends in place
    /// of a record that is too large.
    public static final String TOO_LARGE_HEADER = "tidewater.too-large";

    /// The largest key and value, together, that a source copies before the fourth rules, and the bridge of a job that
    /// started before them.
    public static final int MAX_FORWARD_BYTES = 1_000_000;

    /// What a topic is for, which decides its retention and size limit.
    public enum Use {
        SOURCE,
        EXCHANGE,
        SINK,
        LEDGER,
        /// The history of a job's shared tables.
        TABLES,
        /// A shared table's own topic, which is its users' from then on.
        COMPACTED,
        PULSE
    }

    public Topic(String name, int partitions, Use use) {
        this(name, partitions, use, false);
    }
}
