package dev.tidewater.api.fields;

import java.time.format.DateTimeFormatter;
import java.util.Objects;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// Finds the fields that an existing job's state would lose, in classes for which a new job is refused.
final class Losses {
    private Losses() {}

    /// Whether what a constructor has made can stand for what was put. A lock or a logger holds nothing worth keeping,
    /// and patterns and formatters have no `equals`.
    static boolean isAsGoodAs(@Nullable Object made, @Nullable Object given) {
        if (made == null || given == null || made.getClass() != given.getClass()) {
            return Objects.equals(made, given);
        }
        return switch (given) {
            case Lock _, ReadWriteLock _, System.Logger _ -> true;
            case Pattern pattern ->
                pattern.pattern().equals(made.toString()) && pattern.flags() == ((Pattern) made).flags();
            case DateTimeFormatter formatter -> formatter.toString().equals(made.toString());
            default -> given.getClass() == Object.class || given.equals(made);
        };
    }
}
