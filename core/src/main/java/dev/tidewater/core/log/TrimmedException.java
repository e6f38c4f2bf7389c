package dev.tidewater.core.log;

/// The gap lies at the start of the log: the records before [#start] have been removed, and later ones can be read.
public final class TrimmedException extends LogGapException {
    private final long start;

    public TrimmedException(String message, long start) {
        super(message);
        this.start = start;
    }

    public long start() {
        return start;
    }
}
