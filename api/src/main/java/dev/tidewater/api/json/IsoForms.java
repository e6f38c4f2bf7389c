package dev.tidewater.api.json;

import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Rewrites the usual forms of ISO 8601 as the one that `java.time` parses. Nothing is added or dropped, so a time with
/// no offset is still no instant. Any other text is left for that parser to refuse.
final class IsoForms {
    private static final String DATE = "(?<year>\\d{4})(?<dash>-?)"
            + "(?:(?<month>\\d\\d)\\k<dash>(?<day>\\d\\d)|W(?<week>\\d\\d)\\k<dash>(?<weekday>\\d)|(?<ordinal>\\d{3}))";
    private static final String TIME =
            "(?<hour>\\d\\d)(?:(?<colon>:?)(?<minute>\\d\\d)(?:\\k<colon>(?<second>\\d\\d))?)?"
                    + "(?:[.,](?<fraction>\\d{1,9})0*+)?"
                    + "(?: ?(?<offset>Z|[+\\u2212-]\\d\\d(?::?\\d\\d)?)(?<zone>\\[.*])?)?";

    private static final Pattern WITH_DATE = Pattern.compile("(?i)" + DATE + "(?:[T ]" + TIME + ")?");
    private static final Pattern TIME_ALONE = Pattern.compile("(?i)T?" + TIME);
    private static final Pattern WEEKS = Pattern.compile("(?i)-?P\\d{1,8}W");

    private IsoForms() {}

    static String extended(Class<?> type, String text) {
        if (type == Duration.class) {
            return WEEKS.matcher(text).matches() ? Period.parse(text).toString() : text;
        }
        boolean hasDate = type != LocalTime.class && type != OffsetTime.class;
        Matcher parts = (hasDate ? WITH_DATE : TIME_ALONE).matcher(text);
        if (!parts.matches()) {
            return text;
        }
        return hasDate ? date(parts) + (parts.group("hour") == null ? "" : "T" + time(parts)) : time(parts);
    }

    private static String date(Matcher parts) {
        String year = parts.group("year");
        if (parts.group("week") != null) {
            String inWeeks = year + "-W" + parts.group("week") + "-" + parts.group("weekday");
            return LocalDate.parse(inWeeks, DateTimeFormatter.ISO_WEEK_DATE).toString();
        } else if (parts.group("ordinal") != null) {
            return LocalDate.parse(year + "-" + parts.group("ordinal"), DateTimeFormatter.ISO_ORDINAL_DATE)
                    .toString();
        }
        return year + "-" + parts.group("month") + "-" + parts.group("day");
    }

    private static String time(Matcher parts) {
        return parts.group("hour") + ":" + minutesAndSeconds(parts) + offset(parts)
                + requireNonNullElse(parts.group("zone"), "");
    }

    /// A fraction is of the last unit that is given.
    private static String minutesAndSeconds(Matcher parts) {
        String minute = parts.group("minute");
        String fraction = parts.group("fraction") == null ? "" : "." + parts.group("fraction");
        if (parts.group("second") != null || fraction.isEmpty()) {
            return requireNonNullElse(minute, "00") + ":" + requireNonNullElse(parts.group("second"), "00") + fraction;
        }
        Duration rest = Duration.ofNanos(
                        new BigDecimal(fraction).movePointRight(9).longValueExact())
                .multipliedBy(minute == null ? 3600 : 60)
                .plusMinutes(minute == null ? 0 : Integer.parseInt(minute));
        return String.format(Locale.ROOT, "%02d:%02d.%09d", rest.toMinutes(), rest.toSecondsPart(), rest.toNanosPart());
    }

    private static String offset(Matcher parts) {
        String offset =
                requireNonNullElse(parts.group("offset"), "").replace('−', '-').replace(":", "");
        return offset.length() < 3 ? offset : offset.substring(0, 3) + ":" + (offset + "00").substring(3, 5);
    }
}
