package dev.tidewater.core.state;

import org.jspecify.annotations.Nullable;

/// A checkpoint's manifest, or a file that it names, is corrupt or gone.
public final class DamagedCheckpointException extends RuntimeException {
    public DamagedCheckpointException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
