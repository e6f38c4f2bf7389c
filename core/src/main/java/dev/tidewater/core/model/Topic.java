package dev.tidewater.core.model;

/// A topic that Tidewater creates. All are stamped by the broker's clock.
public record Topic(String name, int partitions, Use use) {
    /// The largest key and value, together, that can be copied into a source, whose batches are limited to 1 MiB.
    public static final int MAX_FORWARD_BYTES = 1_000_000;

    /// What a topic is for, which decides its retention and size limit.
    public enum Use {
        SOURCE,
        EXCHANGE,
        SINK,
        LEDGER,
        PULSE
    }
}
