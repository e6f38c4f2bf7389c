package dev.tidewater.node.link;

import org.jspecify.annotations.Nullable;

/// The first frame of a connection.
///
/// @param job the id in the job's record, so that two clusters that share a token cannot be mixed up
/// @param format the newest that the writer reads. The coordinator answers with its own.
record Hello(int version, String token, String job, long writer, int format) {
    /// The first frame back. A coordinator of the first format sends a ping or its directions instead.
    ///
    /// @param name the coordinator's; null from one that is too old to be linked to
    record Answer(int format, @Nullable String name) {}

    static final int VERSION = 1;
    static final int MAX_BYTES = 1024;

    @Override
    public String toString() {
        return "hello from " + writer;
    }
}
