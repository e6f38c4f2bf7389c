package dev.tidewater.cli;

import dev.tidewater.node.config.Values;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;

/// Points in time, as operators write and read them.
final class Times {
    static final String FORMS = "2030-01-31T02:00:00Z, +10m, or milliseconds since the epoch";

    private Times() {}

    /// Milliseconds since the epoch.
    static long parse(String text) {
        if (text.startsWith("+")) {
            return System.currentTimeMillis()
                    + Values.duration(text.substring(1)).toMillis();
        }
        try {
            return text.matches("\\d{13}")
                    ? Long.parseLong(text)
                    : OffsetDateTime.parse(text).toInstant().toEpochMilli();
        } catch (DateTimeParseException e) {
            throw new IllegalArgumentException("expected a time such as " + FORMS + ", not '" + text + "'", e);
        }
    }

    static String text(@Nullable Long ms) {
        return ms == null || ms == 0 ? "-" : Instant.ofEpochMilli(ms).toString();
    }
}
