package dev.tidewater.api;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// The job's `--param NAME=VALUE` settings. One that [Job#define] does not read is refused as a typing mistake.
public final class Params {
    private static final Pattern DURATION = Pattern.compile("([0-9]+)(ms|s|m|h|d)");
    private static final Map<String, Long> UNIT_MS =
            Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

    private final Map<String, String> values;
    private final Set<String> read = new TreeSet<>();

    public Params(Map<String, String> values) {
        this.values = Map.copyOf(values);
    }

    /// Returns the parameter as it was typed, or `fallback` if it was not given.
    public String text(String name, String fallback) {
        return parse(name, fallback, "text", text -> text);
    }

    /// Reads a whole number.
    public long integer(String name, long fallback) {
        return parse(name, fallback, "a whole number, such as 42", Long::parseLong);
    }

    /// Reads a number that may have a fraction.
    public double decimal(String name, double fallback) {
        return parse(name, fallback, "a number, such as 0.5", text -> new BigDecimal(text).doubleValue());
    }

    /// Reads a positive duration: a whole number and one of `ms`, `s`, `m`, `h` and `d`.
    public Duration duration(String name, Duration fallback) {
        return parse(name, fallback, "a positive duration, such as 250ms, 10s, 5m, 2h or 7d", Params::parseDuration);
    }

    private static Duration parseDuration(String text) {
        Matcher parts = DURATION.matcher(text);
        long count = parts.matches() ? Long.parseLong(parts.group(1)) : 0;
        if (count == 0) {
            throw new NumberFormatException(text);
        }
        return Duration.ofMillis(Math.multiplyExact(count, UNIT_MS.getOrDefault(parts.group(2), 0L)));
    }

    private <T> T parse(String name, T fallback, String expected, Function<String, T> parser) {
        read.add(name);
        String text = values.get(name);
        try {
            return text == null ? fallback : parser.apply(text);
        } catch (NumberFormatException | ArithmeticException e) {
            throw new IllegalArgumentException(
                    "parameter '%s' is '%s', but must be %s".formatted(name, text, expected), e);
        }
    }

    void refuseUnread() {
        Set<String> unknown = new TreeSet<>(values.keySet());
        unknown.removeAll(read);
        if (!unknown.isEmpty()) {
            throw new IllegalArgumentException("the job has no parameter '%s'; it takes %s"
                    .formatted(String.join("' or '", unknown), read.isEmpty() ? "none" : String.join(", ", read)));
        }
    }
}
