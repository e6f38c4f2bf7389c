package dev.tidewater.broker;

import java.util.List;
import java.util.Set;

/// What one broker asks at another's [Door]. [Peer] says what each kind means.
record Question(Kind kind, List<Partition> partitions, long offset, Set<Integer> brokers) {
    /// Opens the connection, where a Kafka request has its length. It is negative, so it is no length.
    static final int GREETING = 0xF1DE_0001;

    enum Kind {
        REPORT,
        PARTITIONS,
        ENDS,
        BATCHES,
        WAIVE,
        REACHED,
        /// For what [LastSeen] remembers.
        LAST_SEEN,
        SYNCED
    }

    Question(Kind kind, List<Partition> partitions, long offset) {
        this(kind, partitions, offset, Set.of());
    }
}
