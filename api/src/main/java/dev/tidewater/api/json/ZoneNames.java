package dev.tidewater.api.json;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.zone.ZoneRules;
import java.util.Locale;
import java.util.TimeZone;
import java.util.regex.Pattern;

/// Reads a name such as `EST` or `EDT` for the offset that it stands for. Java takes either for New York, and then goes
/// by the date, which is an hour out for a place that keeps its standard time all year.
final class ZoneNames {
    private static final Pattern QUOTED = Pattern.compile("'[^']*'");

    private ZoneNames() {}

    static boolean occurIn(String pattern) {
        return QUOTED.matcher(pattern).replaceAll("").contains("z");
    }

    /// @param read what Java has made of the text, with no offset to go by
    static ZonedDateTime asNamed(ZonedDateTime read, String text, Locale locale) {
        ZoneRules rules = read.getZone().getRules();
        if (rules.isFixedOffset()) {
            return read;
        }
        TimeZone zone = TimeZone.getTimeZone(read.getZone());
        Instant instant = read.toInstant();
        boolean isSummer = rules.isDaylightSavings(instant);
        if (names(text, zone, isSummer, locale) || !names(text, zone, !isSummer, locale)) {
            return read;
        }
        if (!isSummer && zone.getDSTSavings() == 0) {
            throw new DateTimeException(read.getZone() + " has no summer time");
        }
        int aheadSeconds = isSummer ? 0 : zone.getDSTSavings() / 1_000;
        return read.withZoneSameLocal(
                ZoneOffset.ofTotalSeconds(rules.getStandardOffset(instant).getTotalSeconds() + aheadSeconds));
    }

    private static boolean names(String text, TimeZone zone, boolean ofSummer, Locale locale) {
        return text.contains(zone.getDisplayName(ofSummer, TimeZone.SHORT, locale))
                || text.contains(zone.getDisplayName(ofSummer, TimeZone.LONG, locale));
    }
}
