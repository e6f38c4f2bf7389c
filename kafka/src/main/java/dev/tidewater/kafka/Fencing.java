package dev.tidewater.kafka;

/// How a writer is fenced. It is fixed when a job is created, because it decides how writers get their producer ids.
public enum Fencing {
    /// The fencer asks each partition's leader for an abort marker. Needs the permission Alter on the cluster.
    MARKER,
    /// Each producer id belongs to a transactional id, and the fencer has Kafka's transaction coordinator abort
    /// an empty transaction of it. Needs Write on the transactional ids with the configured prefix. It takes
    /// about three times as long, so a job gets it only where a marker is refused. See
    /// `journal/fenced-writer.md`.
    TRANSACTION
}
