package dev.tidewater.api.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.deser.ContextualDeserializer;
import com.fasterxml.jackson.databind.deser.std.StdScalarDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.ContextualSerializer;
import com.fasterxml.jackson.databind.ser.std.StdScalarSerializer;
import dev.tidewater.api.fields.IsoTimes;
import dev.tidewater.internal.graph.Rules;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.Year;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// `java.time` as ISO 8601 text, or in the pattern of a `@JsonFormat`. Nothing is guessed or dropped: a number could be
/// seconds or milliseconds, and a time of day does not fit a `LocalDate`, so both are refused.
final class Times extends SimpleModule {
    /// As SQL and Python write it.
    private static final Pattern SPACE_BEFORE_TIME = Pattern.compile("(?<=-\\d\\d) (?=\\d\\d:)");

    /// An offset with no colon, as `strftime` writes it.
    private static final Pattern BASIC_OFFSET = Pattern.compile("(:[\\d.]+[+-]\\d\\d)(\\d\\d)$");

    /// An offset of whole hours, as PostgreSQL writes it.
    private static final Pattern HOURS_OFFSET = Pattern.compile("(:[\\d.]+[+-]\\d\\d)$");

    private final int rules;

    /// Before the fourth rules, a time that its zone skips is moved. Before the fifth, few of the [IsoForms] are read.
    /// Before the sixth, [ZoneNames] stand for their regions.
    Times(int rules) {
        this.rules = rules;
        for (IsoTimes.Kind kind : IsoTimes.KINDS) {
            add(kind.type(), kind);
        }
    }

    @SuppressWarnings("unchecked")
    private void add(Class<?> type, IsoTimes.Kind kind) {
        addSerializer(type, new Writer(kind, null));
        addDeserializer((Class<Object>) type, new Reader(kind, null, false));
        addKeyDeserializer(type, new KeyDeserializer() {
            @Override
            public Object deserializeKey(String key, DeserializationContext context) throws IOException {
                return new Reader(kind, null, false).parse(key, context);
            }
        });
        addKeySerializer(type, new JsonSerializer<Object>() {
            @Override
            public void serialize(Object time, JsonGenerator json, SerializerProvider provider) throws IOException {
                json.writeFieldName(IsoTimes.textOf(time));
            }
        });
    }

    private static String inFull(String text) {
        String full = SPACE_BEFORE_TIME.matcher(text).replaceFirst("T");
        full = BASIC_OFFSET.matcher(full).replaceFirst("$1:$2");
        return HOURS_OFFSET.matcher(full).replaceFirst("$1:00");
    }

    /// Strict, so that 30 February is refused and not moved.
    private static @Nullable DateTimeFormatter patternOf(IsoTimes.Kind kind, JsonFormat.@Nullable Value format) {
        if (format == null || !format.hasPattern() || kind.from() == null) {
            return null;
        }
        DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder().appendPattern(format.getPattern());
        if (format.getPattern().contains("y")) {
            builder.parseDefaulting(ChronoField.ERA, 1);
        }
        DateTimeFormatter pattern = builder.toFormatter(format.hasLocale() ? format.getLocale() : Locale.US)
                .withResolverStyle(ResolverStyle.STRICT);
        if (format.hasTimeZone()) {
            return pattern.withZone(format.getTimeZone().toZoneId());
        }
        return kind.type() == Instant.class ? pattern.withZone(ZoneOffset.UTC) : pattern;
    }

    /// With no offset, a time that the clocks skip names no instant, and Java would move it past the gap.
    private static void checkExists(TemporalAccessor parsed) {
        ZoneId zone = parsed.query(TemporalQueries.zoneId());
        if (zone != null && !parsed.isSupported(ChronoField.OFFSET_SECONDS)) {
            LocalDateTime local = LocalDateTime.from(parsed);
            if (zone.getRules().getValidOffsets(local).isEmpty()) {
                throw new DateTimeException("the clocks of " + zone + " skip " + local);
            }
        }
    }

    private static final class Writer extends StdScalarSerializer<Object> implements ContextualSerializer {
        private final IsoTimes.Kind kind;
        private final @Nullable DateTimeFormatter pattern;

        Writer(IsoTimes.Kind kind, @Nullable DateTimeFormatter pattern) {
            super(kind.type(), false);
            this.kind = kind;
            this.pattern = pattern;
        }

        @Override
        public JsonSerializer<?> createContextual(SerializerProvider provider, BeanProperty property) {
            return new Writer(kind, patternOf(kind, findFormatOverrides(provider, property, kind.type())));
        }

        @Override
        public void serialize(Object time, JsonGenerator json, SerializerProvider provider) throws IOException {
            json.writeString(pattern == null ? IsoTimes.textOf(time) : pattern.format((TemporalAccessor) time));
        }
    }

    private final class Reader extends StdScalarDeserializer<Object> implements ContextualDeserializer {
        private final IsoTimes.Kind kind;
        private final @Nullable DateTimeFormatter pattern;
        private final boolean heedsZoneNames;

        Reader(IsoTimes.Kind kind, @Nullable DateTimeFormatter pattern, boolean heedsZoneNames) {
            super(kind.type());
            this.heedsZoneNames = heedsZoneNames;
            this.kind = kind;
            this.pattern = pattern;
        }

        @Override
        public JsonDeserializer<?> createContextual(DeserializationContext context, BeanProperty property) {
            JsonFormat.Value format = findFormatOverrides(context, property, kind.type());
            DateTimeFormatter declared = patternOf(kind, format);
            return new Reader(
                    kind, declared, declared != null && rules >= Rules.SIXTH && ZoneNames.occurIn(format.getPattern()));
        }

        @Override
        public Object deserialize(JsonParser json, DeserializationContext context) throws IOException {
            if (json.hasToken(JsonToken.VALUE_STRING)
                    || (kind.type() == Year.class && json.isExpectedNumberIntToken())) {
                return parse(json.getText(), context);
            }
            return context.reportInputMismatch(
                    this,
                    "%s must be text in ISO 8601, not %s. A number has no unit: declare it as a long, and convert that",
                    kind.type().getSimpleName(),
                    json.getText());
        }

        private Object parseIso(String text) {
            try {
                return kind.parse().apply(text);
            } catch (DateTimeException _) {
                return kind.parse().apply(inFull(rules >= Rules.FIFTH ? IsoForms.extended(kind.type(), text) : text));
            }
        }

        Object parse(String text, DeserializationContext context) throws IOException {
            try {
                if (pattern == null || kind.from() == null) {
                    return parseIso(text);
                }
                Object time = pattern.parse(text, kind.from());
                if (rules >= Rules.FOURTH && (time instanceof Instant || time instanceof ZonedDateTime)) {
                    TemporalAccessor parsed = pattern.parse(text);
                    checkExists(parsed);
                    if (heedsZoneNames && !parsed.isSupported(ChronoField.OFFSET_SECONDS)) {
                        ZonedDateTime named = ZoneNames.asNamed(ZonedDateTime.from(parsed), text, pattern.getLocale());
                        return time instanceof Instant ? named.toInstant() : named;
                    }
                }
                return time;
            } catch (DateTimeException e) {
                return context.reportInputMismatch(
                        this,
                        "it is no %s in %s: %s",
                        kind.type().getSimpleName(),
                        pattern == null ? "ISO 8601" : "the pattern of its @JsonFormat",
                        e.getMessage());
            }
        }
    }
}
