package dev.tidewater.kafka;

/// What an acknowledgement from the log means.
public enum Durability {
    /// The record is on the disks of the in-sync replicas. It survives a power cut to all of them.
    SYNCED,
    /// The in-sync replicas have the record, perhaps only in memory. That spares an event the syncs of its two
    /// trips through the log, which are most of its latency. It is never the default, since a power
    /// cut can lose acknowledged records. See `journal/synced-log.md` and `journal/power-cut.md`.
    REPLICATED
}
