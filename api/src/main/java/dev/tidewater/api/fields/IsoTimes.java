package dev.tidewater.api.fields;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalQuery;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// The values of `java.time` as ISO 8601 text, which loses nothing of them.
public final class IsoTimes {
    /// One class of `java.time`.
    ///
    /// @param from makes it of what a pattern has parsed; null if it has no patterns
    public record Kind(
            Class<?> type,
            Function<String, ?> parse,
            @Nullable TemporalQuery<?> from) {}

    public static final List<Kind> KINDS = List.of(
            new Kind(Instant.class, Instant::parse, Instant::from),
            new Kind(LocalDate.class, LocalDate::parse, LocalDate::from),
            new Kind(LocalTime.class, LocalTime::parse, LocalTime::from),
            new Kind(LocalDateTime.class, LocalDateTime::parse, LocalDateTime::from),
            new Kind(OffsetTime.class, OffsetTime::parse, OffsetTime::from),
            new Kind(OffsetDateTime.class, OffsetDateTime::parse, OffsetDateTime::from),
            new Kind(ZonedDateTime.class, ZonedDateTime::parse, ZonedDateTime::from),
            new Kind(Year.class, Year::parse, Year::from),
            new Kind(YearMonth.class, YearMonth::parse, YearMonth::from),
            new Kind(MonthDay.class, MonthDay::parse, MonthDay::from),
            new Kind(Duration.class, Duration::parse, null),
            new Kind(Period.class, Period::parse, null),
            new Kind(ZoneOffset.class, ZoneOffset::of, null),
            new Kind(ZoneId.class, ZoneId::of, null));

    private static final DateTimeFormatter MONTH = DateTimeFormatter.ofPattern("uuuu-MM", Locale.ROOT);

    private IsoTimes() {}

    /// `toString` leaves out seconds that are 0, which many readers need, and the sign of a month's long year.
    public static String textOf(Object time) {
        return switch (time) {
            case LocalTime local -> DateTimeFormatter.ISO_LOCAL_TIME.format(local);
            case LocalDateTime local -> DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(local);
            case OffsetTime offset -> DateTimeFormatter.ISO_OFFSET_TIME.format(offset);
            case OffsetDateTime offset -> DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(offset);
            case ZonedDateTime zoned -> DateTimeFormatter.ISO_ZONED_DATE_TIME.format(zoned);
            case YearMonth month -> MONTH.format(month);
            default -> time.toString();
        };
    }
}
