package dev.tidewater.api.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.text.ParsePosition;
import java.text.SimpleDateFormat;
import java.util.Locale;
import java.util.TimeZone;
import java.util.regex.Pattern;

/// Tells whether a `Date` holds all that its text says. Jackson drops what follows the pattern, and digits below a
/// millisecond.
///
/// @param pattern that of a `@JsonFormat`, or empty
record DateTexts(String pattern, Locale locale) {
    static final DateTexts STANDARD = new DateTexts("", Locale.US);

    /// The one form that Jackson reads with no pattern, and not to its end. The others begin with a number.
    private static final String RFC_1123 = "EEE, dd MMM yyyy HH:mm:ss zzz";

    private static final Pattern BELOW_MILLISECONDS = Pattern.compile(":\\d\\d\\.\\d{3}0*[1-9]");

    /// In a pattern `SSSSSS` is a count of milliseconds with zeros in front, and no fraction.
    private static final Pattern OVER_A_SECOND = Pattern.compile(":\\d\\d\\.0*[1-9]\\d{3}");

    /// So is `SSS`, which would take `.5` for 5 milliseconds.
    private static final Pattern SHORT_FRACTION = Pattern.compile(":\\d\\d[.,](?!00?(?!\\d))\\d\\d?(?!\\d)");

    /// A single `X` reads only an offset's hours, which are all of it if its minutes are zero.
    private static final Pattern ZERO_MINUTES = Pattern.compile("(?<=[+-]\\d\\d):?00");

    static DateTexts of(JsonFormat.Value format) {
        return format.hasPattern()
                ? new DateTexts(format.getPattern(), format.hasLocale() ? format.getLocale() : Locale.US)
                : STANDARD;
    }

    /// @param text one that Jackson has read
    boolean fit(String text) {
        if ((pattern.contains("SSSS") ? OVER_A_SECOND : BELOW_MILLISECONDS)
                        .matcher(text)
                        .find()
                || (pattern.contains("SSS") && SHORT_FRACTION.matcher(text).find())) {
            return false;
        } else if (pattern.isEmpty() && !Character.isLetter(text.charAt(0))) {
            return true;
        }
        SimpleDateFormat format = new SimpleDateFormat(pattern.isEmpty() ? RFC_1123 : pattern, locale);
        format.setTimeZone(TimeZone.getTimeZone("UTC"));
        ParsePosition end = new ParsePosition(0);
        return format.parse(text, end) != null
                && (end.getIndex() == text.length() || leavesZeroMinutes(text, end.getIndex()));
    }

    private boolean leavesZeroMinutes(String text, int end) {
        return pattern.endsWith("X")
                && !pattern.endsWith("XX")
                && ZERO_MINUTES
                        .matcher(text)
                        .region(end, text.length())
                        .useTransparentBounds(true)
                        .matches();
    }
}
