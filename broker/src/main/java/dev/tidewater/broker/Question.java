package dev.tidewater.broker;

import java.util.List;

/// What one broker asks at another's [Door]. [Peer] says what each kind means.
record Question(Kind kind, List<Partition> partitions, long offset) {
    /// Opens the connection, where a Kafka request has its length. It is negative, so it is no length.
    static final int GREETING = 0xF1DE_0001;

    enum Kind {
        REPORT,
        PARTITIONS,
        ENDS,
        BATCHES
    }
}
