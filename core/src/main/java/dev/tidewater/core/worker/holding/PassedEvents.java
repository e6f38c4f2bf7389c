package dev.tidewater.core.worker.holding;

import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.model.Stage;
import java.util.Arrays;

/// How far each strand of a bin's copy has come past records of other strands, which have yet to be applied.
public final class PassedEvents {
    private final Stage stage;
    /// By strand. It has applied all of its records up to this offset.
    private final long[] appliedThrough;
    /// By strand, like [Holding.Copy#blockedAt].
    private final long[] blockedAt;

    /// The latest time of an event that has passed.
    private long latestMs;

    PassedEvents(Stage stage) {
        this.stage = stage;
        this.appliedThrough = new long[stage.strands()];
        Arrays.fill(appliedThrough, Offsets.BEFORE_ALL);
        this.blockedAt = appliedThrough.clone();
    }

    boolean includes(long offset, int keyHash) {
        return offset <= appliedThrough[stage.strandOf(keyHash)];
    }

    void add(long offset, int keyHash, long timeMs) {
        appliedThrough[stage.strandOf(keyHash)] = offset;
        latestMs = Math.max(latestMs, timeMs);
    }

    long latestMs() {
        return latestMs;
    }

    /// Notes that a key's strand has a record left to apply, for as long as the cursor stands at a position.
    public void block(int keyHash, long position) {
        blockedAt[stage.strandOf(keyHash)] = position;
    }

    public boolean isBlocked(int keyHash, long position) {
        return blockedAt[stage.strandOf(keyHash)] == position;
    }
}
