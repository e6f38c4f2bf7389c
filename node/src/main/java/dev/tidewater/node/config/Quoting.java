package dev.tidewater.node.config;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// How a value is written in the file. Quotes around the whole of it are dropped, and nothing inside is escaped.
final class Quoting {
    /// Also no-break spaces and byte-order marks, which come with text from web pages and Windows editors.
    private static final Pattern PADDING = Pattern.compile("^[\\s\\h\\uFEFF]+|[\\s\\h]+$");

    private static final Pattern QUOTED = Pattern.compile("([\"'])(.*)\\1");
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
            return quoted.group(2);
        }
        Matcher comment = COMMENT.matcher(written);
        if (comment.find()) {
            throw new IllegalArgumentException(
                    "put the comment on a line of its own; if the '%s' belongs to the value, put the whole value in quotes"
                            .formatted(comment.group(1)));
        }
        return written;
    }

    static String write(String value) {
        boolean isPlain = !QUOTED.matcher(value).matches()
                && !COMMENT.matcher(value).find()
                && trim(value).equals(value);
        return isPlain ? value : '"' + value + '"';
    }
}
