package dev.tidewater.node.config;

import dev.tidewater.core.base.BinSet;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// How values are written in settings and options. A parser's [IllegalArgumentException] says what it expects.
public final class Values {
    private static final Pattern SIZE = Pattern.compile("(?i)(\\d{1,9}(?:\\.\\d+)?) ?(?:([kmgt])i?b?|b)");
    private static final Pattern DURATION = Pattern.compile("(\\d{1,9}) ?(ms|s|m|h|d)");
    private static final Pattern ADDRESS = Pattern.compile("([\\w.-]+|\\[[\\p{XDigit}:]+]):(\\d{1,5})");
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][\\w.-]{0,62}");
    private static final String UNITS = "kmgt";

    private Values() {}

    /// Bytes. Units are powers of 1024, however they are spelt.
    public static long size(String text) {
        Matcher size = match(SIZE, text, "a size such as 300m or 4g");
        int power = size.group(2) == null ? 0 : 1 + UNITS.indexOf(size.group(2).toLowerCase(Locale.ROOT));
        return (long) (Double.parseDouble(size.group(1)) * (1L << (10 * power)));
    }

    public static String sizeText(long bytes) {
        int power = Math.clamp((63 - Long.numberOfLeadingZeros(bytes)) / 10, 0, UNITS.length());
        return power == 0
                ? bytes + " B"
                : String.format(
                        Locale.ROOT, "%.1f %siB", (double) bytes / (1L << (10 * power)), "KMGT".charAt(power - 1));
    }

    public static Duration duration(String text) {
        Matcher duration = match(DURATION, text, "a duration such as 500ms, 30s, 5m, 12h or 7d");
        long count = Long.parseLong(duration.group(1));
        return switch (duration.group(2)) {
            case "ms" -> Duration.ofMillis(count);
            case "s" -> Duration.ofSeconds(count);
            case "m" -> Duration.ofMinutes(count);
            case "h" -> Duration.ofHours(count);
            default -> Duration.ofDays(count);
        };
    }

    public static Function<String, Integer> between(int least, int most) {
        return text -> {
            if (!text.matches("\\d{1,9}") || Integer.parseInt(text) < least || Integer.parseInt(text) > most) {
                throw expected("a whole number from " + least + " to " + most, text);
            }
            return Integer.parseInt(text);
        };
    }

    public static long count(String text) {
        return Long.parseLong(
                match(Pattern.compile("\\d{1,18}"), text, "a whole number").group());
    }

    public static boolean flag(String text) {
        return Boolean.parseBoolean(
                match(Pattern.compile("(?i)true|false"), text, "true or false").group());
    }

    public static BinSet bins(String text) {
        String what = "bins such as 0-63,70";
        try {
            return BinSet.parse(
                    match(Pattern.compile("\\d[\\d, -]*+"), text, what).group());
        } catch (NumberFormatException e) {
            throw expected(what, text);
        }
    }

    public static LocalTime timeOfDay(String text) {
        try {
            return LocalTime.parse(text.strip(), DateTimeFormatter.ofPattern("H:mm[:ss]"));
        } catch (DateTimeException e) {
            throw expected("a time of day such as 02:00 or 14:30", text);
        }
    }

    public static ZoneId zone(String text) {
        try {
            return ZoneId.of(text.strip());
        } catch (DateTimeException e) {
            throw expected("a time zone such as Europe/Berlin, UTC or +02:00", text);
        }
    }

    public static int port(String text) {
        return between(1, 65_535).apply(text);
    }

    public static String host(String text) {
        return match(
                        Pattern.compile("[\\w.-]+|\\[?\\p{XDigit}*:\\p{XDigit}*:[\\p{XDigit}:.]*]?"),
                        text,
                        "a host name or an IP address, with no port")
                .group();
    }

    /// Left unresolved, so that each connection looks the name up again.
    public static InetSocketAddress address(String text) {
        Matcher address = match(ADDRESS, text, "HOST:PORT");
        return InetSocketAddress.createUnresolved(address.group(1), port(address.group(2)));
    }

    public static URI url(String text) {
        match(Pattern.compile("https?://" + ADDRESS + "/?"), text, "http://HOST:PORT or https://HOST:PORT");
        return URI.create(text);
    }

    /// A node's name, which is safe in a path and in a metric's label.
    public static String name(String text) {
        return match(NAME, text, "a name of up to 63 letters, digits, '.', '_' and '-'")
                .group();
    }

    public static <T> Function<String, List<T>> listOf(Function<String, T> item) {
        return text ->
                Arrays.stream(text.split(",", -1)).map(String::strip).map(item).toList();
    }

    public static <E extends Enum<E>> Function<String, E> oneOf(Class<E> type) {
        List<E> all = List.of(type.getEnumConstants());
        return text -> all.stream()
                .filter(each -> word(each).equalsIgnoreCase(text))
                .findFirst()
                .orElseThrow(() -> expected(
                        String.join(" or ", all.stream().map(Values::word).toList()), text));
    }

    /// How a constant is written.
    public static String word(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    static IllegalArgumentException expected(String what, String text) {
        return new IllegalArgumentException("expected " + what + ", not '" + Secrets.hidden(text) + "'");
    }

    private static Matcher match(Pattern pattern, String text, String what) {
        Matcher matcher = pattern.matcher(text);
        if (!matcher.matches()) {
            throw expected(what, text);
        }
        return matcher;
    }
}
