package dev.tidewater.node.http;

/// What a coordinator knows of its own term.
public enum Standing {
    STANDS_BY,
    /// It leads for all that it has read, but Kafka does not answer it. It is asked only if no other leads.
    IN_DOUBT,
    LEADS
}
