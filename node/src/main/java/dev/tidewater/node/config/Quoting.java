package dev.tidewater.node.config;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// How a value is written in the file. Quotes around the whole of it are dropped, and nothing inside is escaped.
final class Quoting {
    /// Also no-break spaces and byte-order marks, which come with text from web pages and Windows editors.
    private static final Pattern PADDING = Pattern.compile("^[\\s\\h\\uFEFF]+|[\\s\\h]+$");

    private static final Pattern QUOTED = Pattern.compile("([\"'])(.*)\\1");
    /// As word processors and chat programs make them of straight ones.
    private static final Pattern CURLY_QUOTES = Pattern.compile("^[\\p{Pi}\\p{Pf}„‚]|[\\p{Pi}\\p{Pf}]$");
    /// A `;` with nothing after it ends a JAAS login.
    private static final Pattern COMMENT = Pattern.compile("(?:^|\\h)(#|;(?=.)|//(?=\\h))");

    private Quoting() {}

    static String trim(String text) {
        return PADDING.matcher(text).replaceAll("");
    }

    /// A mark may start a comment or be part of a password or a path, and either guess could be silently wrong.
    static String read(String written) {
        Matcher quoted = QUOTED.matcher(written);
        if (quoted.matches()) {
            if (mayEndEarlier(quoted.group(2), quoted.group(1))) {
                throw new IllegalArgumentException(
                        "put the comment on a line of its own; if it belongs to the value, use the other kind of quotes around the whole value");
            }
            return quoted.group(2);
        }
        Matcher comment = COMMENT.matcher(written);
        if (comment.find()) {
            throw new IllegalArgumentException(
                    "put the comment on a line of its own; if the '%s' belongs to the value, put the whole value in quotes"
                            .formatted(comment.group(1)));
        }
        if (CURLY_QUOTES.matcher(written).find()) {
            throw new IllegalArgumentException(
                    "use straight quotes; if the curly ones belong to the value, put the whole value in straight ones");
        }
        return written;
    }

    static String write(String value) {
        boolean isPlain = !QUOTED.matcher(value).matches()
                && !COMMENT.matcher(value).find()
                && !CURLY_QUOTES.matcher(value).find()
                && trim(value).equals(value);
        String quote = mayEndEarlier(value, "\"") ? "'" : "\"";
        return isPlain ? value : quote + value + quote;
    }

    /// Whether text between two quotes can also be read as a shorter value, and a comment that ends with a quote.
    private static boolean mayEndEarlier(String text, String quote) {
        int end = text.indexOf(quote);
        return end >= 0
                && COMMENT.matcher(trim(text.substring(end + 1)) + quote).lookingAt();
    }
}
