package dev.tidewater.node.http;

import dev.tidewater.node.config.UserError;

/// No leading coordinator answered. Trying again later may help.
public final class Unavailable extends UserError {
    public Unavailable(String message) {
        super(message);
    }

    public Unavailable(String message, Throwable cause) {
        super(message, cause);
    }
}
