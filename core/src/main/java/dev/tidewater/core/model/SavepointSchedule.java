package dev.tidewater.core.model;

import dev.tidewater.core.log.AgreedClock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.OptionalLong;

/// Savepoints that recur.
///
/// @param url each goes to a folder below it, which is named after the time at which it was begun
/// @param keep how many whole ones stay
/// @param nextMs when the next is due
public record SavepointSchedule(String url, long everyMs, int keep, long nextMs) {
    public static final int MOST_KEPT = 200;

    private static final DateTimeFormatter FOLDER =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'").withZone(ZoneOffset.UTC);

    public String urlAt(long timeMs) {
        int query = url.startsWith("s3://") && url.contains("?") ? url.indexOf('?') : url.length();
        return url.substring(0, query).replaceFirst("/+$", "") + "/" + FOLDER.format(Instant.ofEpochMilli(timeMs))
                + url.substring(query);
    }

    /// The time after which a folder is named, if it is one of a schedule's.
    public static OptionalLong timeOf(String folder) {
        try {
            return OptionalLong.of(FOLDER.parse(folder, Instant::from).toEpochMilli());
        } catch (DateTimeParseException _) {
            return OptionalLong.empty();
        }
    }

    public boolean isDue(long wallMs) {
        return wallMs >= nextMs || hasLeapt(wallMs);
    }

    /// A turn that is over one period away was set by clocks that were ahead.
    public boolean hasLeapt(long wallMs) {
        return nextMs - wallMs > everyMs + AgreedClock.TOLERANCE_MS;
    }

    /// The same, with all turns up to a time done. Those that were missed are not made up for.
    public SavepointSchedule after(long timeMs) {
        return new SavepointSchedule(url, everyMs, keep, timeMs + everyMs - Math.floorMod(timeMs - nextMs, everyMs));
    }
}
