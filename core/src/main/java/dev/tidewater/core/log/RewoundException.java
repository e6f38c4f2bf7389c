package dev.tidewater.core.log;

/// The log has gone back behind a place that it had reached, though it may have grown again since.
public final class RewoundException extends LogGapException {
    private final transient Sighting lost;

    public RewoundException(Sighting lost) {
        super(lost.lossText());
        this.lost = lost;
    }

    public Sighting lost() {
        return lost;
    }
}
