package dev.tidewater.internal.guard;

import java.util.UUID;

/// Names one event, timer or exchange record within a stage, in the same way on every replay.
///
/// @param timeMs its logical time
/// @param cause a digest of its cause, since a timer's holds a whole key
public record InputId(long timeMs, UUID cause) {
    public static InputId of(long timeMs, byte[] cause) {
        return new InputId(timeMs, UUID.nameUUIDFromBytes(cause));
    }
}
