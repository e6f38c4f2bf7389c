package dev.tidewater.api.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.Module;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import dev.tidewater.internal.graph.Rules;
import java.io.IOException;
import java.sql.Time;
import java.text.ParseException;
import java.text.SimpleDateFormat;
import java.time.Instant;
import java.util.Date;
import org.jspecify.annotations.Nullable;

/// Reads each date that has a pattern with a format of its own. Jackson shares one, which remembers the last zone that
/// it read, and then prefers that zone for a short name such as `CST`.
@SuppressWarnings("JavaUtilDate") // Users' classes have them.
final class PatternedDates extends DelegatingDeserializer {
    /// Where the century of a year with two digits begins. The JDK would count back from the machine's clock.
    private static final Instant CENTURY = Instant.parse("1950-01-01T00:00:00Z");

    private final int rules;
    private final @Nullable SimpleDateFormat original;

    private PatternedDates(JsonDeserializer<?> standard, int rules, @Nullable SimpleDateFormat original) {
        super(standard);
        this.rules = rules;
        this.original = original;
    }

    static Module module(int rules) {
        return Wrapping.ofReaders(
                "patterned dates",
                (standard, type) -> ExactInput.isDate(type.getBeanClass()) && type.getBeanClass() != Time.class
                        ? new PatternedDates(standard, rules, null)
                        : standard);
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> standard) {
        return new PatternedDates(standard, rules, original);
    }

    @Override
    public JsonDeserializer<?> createContextual(DeserializationContext context, BeanProperty property)
            throws JsonMappingException {
        JsonFormat.Value declared = findFormatOverrides(context, property, handledType());
        JsonDeserializer<?> standard = super.createContextual(context, property).getDelegatee();
        if (!declared.hasPattern()) {
            return standard;
        }
        SimpleDateFormat format = new SimpleDateFormat(
                declared.getPattern(), declared.hasLocale() ? declared.getLocale() : context.getLocale());
        format.setTimeZone(declared.hasTimeZone() ? declared.getTimeZone() : context.getTimeZone());
        format.setLenient(declared.isLenient());
        if (rules >= Rules.SIXTH) {
            format.set2DigitYearStart(Date.from(CENTURY));
        }
        return new PatternedDates(standard, rules, format);
    }

    @Override
    public Object deserialize(JsonParser json, DeserializationContext context) throws IOException {
        String text = json.hasToken(JsonToken.VALUE_STRING) ? json.getText().trim() : "";
        if (original == null || text.isEmpty()) {
            return super.deserialize(json, context);
        }
        try (TokenBuffer milliseconds = context.bufferForInputBuffering(json)) {
            milliseconds.writeNumber(
                    ((SimpleDateFormat) original.clone()).parse(text).getTime());
            return super.deserialize(milliseconds.asParserOnFirstToken(), context);
        } catch (ParseException _) {
            return context.handleWeirdStringValue(handledType(), text, "expected format \"%s\"", original.toPattern());
        }
    }
}
