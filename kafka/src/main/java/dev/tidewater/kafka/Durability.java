package dev.tidewater.kafka;

/// What an acknowledgement from the log means.
public enum Durability {
    /// The record is on the disks of the in-sync replicas. It survives a power cut to all of them.
    SYNCED,
    /// The in-sync replicas have the record, perhaps only in memory. Enough where they cannot lose power together.
    REPLICATED
}
