package dev.tidewater.node.link;

/// The first frame of a connection.
///
/// @param job the id in the job's record, so that two clusters that share a token cannot be mixed up
record Hello(int version, String token, String job, long writer) {
    static final int VERSION = 1;
    static final int MAX_BYTES = 1024;

    @Override
    public String toString() {
        return "hello from " + writer;
    }
}
