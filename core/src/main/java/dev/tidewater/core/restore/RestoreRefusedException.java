package dev.tidewater.core.restore;

/// A restore could lose or repeat a record. The message tells an operator why, and how to go on.
public final class RestoreRefusedException extends RuntimeException {
    RestoreRefusedException(String message) {
        super(message);
    }
}
