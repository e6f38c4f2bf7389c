package dev.tidewater.api.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.Module;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.DateSerializer;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializerBase;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.sql.Time;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.util.Date;
import java.util.regex.Pattern;

/// Reads a `Date`, a `Calendar` and their like as ISO 8601. Jackson takes any digits for milliseconds, so that the day
/// `20270108` and a count of seconds would both fall in January 1970.
@SuppressWarnings("JavaUtilDate") // Users' classes have them.
final class ExactDates extends DelegatingDeserializer {
    /// An attribute for a reader of JSON in which any number is known to count milliseconds.
    static final Object IN_MILLISECONDS = new Object();

    private static final Pattern DIGITS = Pattern.compile("[+-]?\\d+");
    private static final Pattern TIME_OF_DAY = Pattern.compile("([01]?\\d|2[0-3])(:[0-5]?\\d){2}");
    private static final int DIGITS_OF_A_DAY = 8;

    /// Milliseconds from 2001 to 2286 have this many. No form of ISO 8601 has, nor any other unit in those years.
    private static final int DIGITS_OF_MILLISECONDS = 13;

    private final JsonFormat.Value format;

    private ExactDates(JsonDeserializer<?> standard, JsonFormat.Value format) {
        super(standard);
        this.format = format;
    }

    static Module module() {
        return new SimpleModule("exact dates")
                // Jackson's own writers would drop the time of day of the one, and the milliseconds of the other.
                .addSerializer(java.sql.Date.class, new DateSerializer())
                .addSerializer(Time.class, new ToStringSerializerBase(Time.class) {
                    @Override
                    public String valueToString(Object value) {
                        Time time = (Time) value;
                        return DateTimeFormatter.ISO_LOCAL_TIME.format(
                                time.toLocalTime().withNano(Math.floorMod(time.getTime(), 1000) * 1_000_000));
                    }
                })
                .setDeserializerModifier(new BeanDeserializerModifier() {
                    @Override
                    public JsonDeserializer<?> modifyDeserializer(
                            DeserializationConfig config, BeanDescription type, JsonDeserializer<?> standard) {
                        return ExactInput.isDate(type.getBeanClass()) && JsonFlaws.isLibrary(type.getBeanClass())
                                ? new ExactDates(standard, JsonFormat.Value.empty())
                                : standard;
                    }

                    @Override
                    public KeyDeserializer modifyKeyDeserializer(
                            DeserializationConfig config, JavaType type, KeyDeserializer standard) {
                        return ExactInput.isDate(type.getRawClass()) ? new Keys(standard) : standard;
                    }
                });
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> standard) {
        return new ExactDates(standard, format);
    }

    @Override
    public JsonDeserializer<?> createContextual(DeserializationContext context, BeanProperty property)
            throws JsonMappingException {
        return new ExactDates(
                super.createContextual(context, property).getDelegatee(),
                findFormatOverrides(context, property, handledType()));
    }

    @Override
    public Object deserialize(JsonParser json, DeserializationContext context) throws IOException {
        boolean isText = json.hasToken(JsonToken.VALUE_STRING);
        if (isText && handledType() == Time.class) {
            return timeOf(json.getText().trim(), context);
        }
        boolean isDeclared = format.getShape().isNumeric()
                || (isText ? format.hasPattern() : context.getAttribute(IN_MILLISECONDS) != null);
        if (isDeclared || !(isText || json.isExpectedNumberIntToken())) {
            return super.deserialize(json, context);
        }
        String text = forJackson(json.getText(), context);
        if (text.equals(json.getText())) {
            return super.deserialize(json, context);
        } else if (!isText) {
            return hasNoUnit(json.getText(), context);
        }
        try (TokenBuffer rewritten = context.bufferForInputBuffering(json)) {
            rewritten.writeString(text);
            return super.deserialize(rewritten.asParserOnFirstToken(), context);
        }
    }

    private static String forJackson(String given, DeserializationContext context) throws IOException {
        String text = given.trim();
        if (text.startsWith("-", 4) && text.startsWith("-", 7)) {
            return given;
        }
        if (DIGITS.matcher(text).matches()) {
            int digits = Character.isDigit(text.charAt(0)) ? text.length() : 0;
            if (digits != DIGITS_OF_A_DAY) {
                return digits == DIGITS_OF_MILLISECONDS ? given : hasNoUnit(text, context);
            }
        }
        try {
            return IsoForms.extended(Instant.class, text);
        } catch (DateTimeException e) {
            return context.reportInputMismatch(Date.class, "%s is no date: %s", text, e.getMessage());
        }
    }

    private static String hasNoUnit(String number, DeserializationContext context) throws IOException {
        return context.reportInputMismatch(
                Date.class,
                "a date must be text in ISO 8601, not %s. A number has no unit: declare it as a long, or for milliseconds add @JsonFormat(shape = NUMBER)",
                number);
    }

    /// The JDK would take `25:61:00` for a time on the next day.
    private Time timeOf(String text, DeserializationContext context) throws IOException {
        if (TIME_OF_DAY.matcher(text).matches()) {
            return Time.valueOf(text);
        }
        try {
            LocalTime time = LocalTime.parse(text);
            int nanos = time.get(ChronoField.NANO_OF_SECOND);
            return nanos % 1_000_000 == 0
                    ? new Time(Time.valueOf(time).getTime() + nanos / 1_000_000)
                    : context.reportInputMismatch(this, "a Time holds whole milliseconds: declare a LocalTime");
        } catch (DateTimeException _) {
            return context.reportInputMismatch(this, "%s is no Time", text);
        }
    }

    private static final class Keys extends KeyDeserializer {
        private final KeyDeserializer standard;

        Keys(KeyDeserializer standard) {
            this.standard = standard;
        }

        @Override
        public Object deserializeKey(String name, DeserializationContext context) throws IOException {
            return standard.deserializeKey(forJackson(name, context), context);
        }
    }
}
