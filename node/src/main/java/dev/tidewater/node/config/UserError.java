package dev.tidewater.node.config;

/// A failure that its message explains, along with what to do about it. It is shown without a stack trace.
public class UserError extends RuntimeException {
    public UserError(String message) {
        super(message);
    }

    public UserError(String message, Throwable cause) {
        super(message, cause);
    }
}
