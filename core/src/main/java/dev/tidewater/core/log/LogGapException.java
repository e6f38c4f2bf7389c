package dev.tidewater.core.log;

/// The log is not the one that was recorded: retention removed records that are needed, it ends before a recorded
/// offset, or its topic was made again or given more partitions. The message names the partition and the gap.
public sealed class LogGapException extends RuntimeException permits RewoundException, TrimmedException {
    public LogGapException(String message) {
        super(message);
    }
}
