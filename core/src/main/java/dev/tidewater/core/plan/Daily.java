package dev.tidewater.core.plan;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.stream.Stream;

/// A time of day on the clocks of a time zone. When they skip it, it comes as much later as they went forward. When
/// they show it twice, the first counts.
public record Daily(LocalTime time, ZoneId zone) {
    /// A time that passed while nobody led is made up for this long. Any later, and it may fall into the peak.
    public static final long GRACE_MS = 3_600_000;

    /// Reads what [#toString] wrote.
    public static Daily of(String text) {
        String[] parts = text.split(" ", 2);
        return new Daily(LocalTime.parse(parts[0]), ZoneId.of(parts[1]));
    }

    /// Its first occurrence after a time.
    public long nextMs(long afterMs) {
        LocalDate yesterday =
                LocalDate.ofInstant(Instant.ofEpochMilli(afterMs), zone).minusDays(1);
        return Stream.iterate(yesterday, day -> day.plusDays(1))
                .mapToLong(day -> ZonedDateTime.of(day, time, zone).toInstant().toEpochMilli())
                .filter(timeMs -> timeMs > afterMs)
                .findFirst()
                .orElseThrow();
    }

    @Override
    public String toString() {
        return time + " " + zone;
    }
}
