package dev.tidewater.core.state;

import dev.tidewater.core.base.BinSet;
import org.jspecify.annotations.Nullable;

/// A checkpoint's manifest, or a file that it names, is corrupt or gone.
public final class DamagedCheckpointException extends RuntimeException {
    private final transient BinSet spared;

    public DamagedCheckpointException(String message, @Nullable Throwable cause) {
        this(message, cause, BinSet.EMPTY);
    }

    public DamagedCheckpointException(String message, @Nullable Throwable cause, BinSet spared) {
        super(message, cause);
        this.spared = spared;
    }

    /// The bins of a failed restore that the damage does not touch, so that they can be restored without the others.
    public BinSet spared() {
        return spared;
    }
}
