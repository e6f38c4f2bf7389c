package dev.tidewater.api.json;

import com.fasterxml.jackson.annotation.JsonCreator;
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
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.deser.std.NumberDeserializers;
import com.fasterxml.jackson.databind.module.SimpleDeserializers;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.type.ArrayType;
import com.fasterxml.jackson.databind.type.MapType;
import com.fasterxml.jackson.databind.util.ClassUtil;
import java.io.IOException;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TimeZone;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// Refuses the input that Jackson would turn into another value: 200 into the byte -56, 1e999 into infinity, 7 into
/// true, and 1 into an enum's second constant.
final class ExactInput extends SimpleModule {
    private static final Set<Class<?>> CHECKED = Set.of(byte.class, boolean.class, float.class, double.class);

    /// Jackson reads the text `"null"` as a null one of these too.
    private static final Set<Class<?>> OTHER_NUMBERS =
            Set.of(Short.class, Integer.class, Long.class, BigInteger.class, BigDecimal.class, Number.class);

    /// Java reads `1d` and `98.6F` as literals, but in data the letter is more likely a unit.
    private static final Pattern SUFFIX = Pattern.compile("[\\d.][dDfF]");

    /// @param isThorough false for the second and third rules, which check fewer arrays and classes
    ExactInput(boolean isThorough) {
        setDeserializers(new SimpleDeserializers(Map.of(Number.class, new AnyNumber())));
        setDeserializerModifier(new BeanDeserializerModifier() {
            @Override
            public JsonDeserializer<?> modifyDeserializer(
                    DeserializationConfig config, BeanDescription type, JsonDeserializer<?> standard) {
                Class<?> primitive = ClassUtil.primitiveType(type.getBeanClass());
                boolean isTime = isDate(type.getBeanClass()) || type.getBeanClass() == TimeZone.class;
                // Jackson describes a `Long` as a `long`, so only its reader tells them apart.
                boolean isNumber = standard.handledType() != null && OTHER_NUMBERS.contains(standard.handledType());
                return (primitive != null && CHECKED.contains(primitive)) || (isThorough && (isTime || isNumber))
                        ? new Checked(standard, isThorough)
                        : isThorough
                                ? PresentPrimitives.around(standard, type)
                                : EarlierPrimitives.around(standard, type);
            }

            @Override
            public JsonDeserializer<?> modifyArrayDeserializer(
                    DeserializationConfig config,
                    ArrayType type,
                    BeanDescription description,
                    JsonDeserializer<?> standard) {
                Class<?> element = type.getContentType().getRawClass();
                boolean isChecked =
                        isThorough ? CHECKED.contains(element) : element == double.class || element == float.class;
                return isChecked ? new Elements(standard) : standard;
            }

            @Override
            public JsonDeserializer<?> modifyEnumDeserializer(
                    DeserializationConfig config,
                    JavaType type,
                    BeanDescription description,
                    JsonDeserializer<?> standard) {
                boolean isByName = description.findJsonValueAccessor() == null
                        && description.getFactoryMethods().stream()
                                .noneMatch(method -> method.hasAnnotation(JsonCreator.class))
                        && !description.findExpectedFormat().getShape().isNumeric();
                return isByName ? new Checked(standard, isThorough) : standard;
            }

            @Override
            public JsonDeserializer<?> modifyMapDeserializer(
                    DeserializationConfig config,
                    MapType type,
                    BeanDescription description,
                    JsonDeserializer<?> standard) {
                return isThorough ? DistinctKeys.around(standard, type.getKeyType()) : standard;
            }

            @Override
            public KeyDeserializer modifyKeyDeserializer(
                    DeserializationConfig config, JavaType type, KeyDeserializer standard) {
                Class<?> primitive = ClassUtil.primitiveType(type.getRawClass());
                boolean isChecked = (primitive != null && CHECKED.contains(primitive)) || isDate(type.getRawClass());
                return isThorough && isChecked ? new CheckedKey(standard, type.getRawClass()) : standard;
            }
        });
    }

    static boolean isDate(Class<?> type) {
        return Date.class.isAssignableFrom(type) || Calendar.class.isAssignableFrom(type);
    }

    private static boolean says(String text, @Nullable Object value, DateTexts dates) {
        return switch (value) {
            case Byte small -> small >= 0 || text.trim().startsWith("-");
            case BigDecimal _, BigInteger _ -> true;
            case Number real -> !Double.isInfinite(real.doubleValue()) || text.contains("I");
            case Date _, Calendar _ -> text.isBlank() || dates.fit(text.trim());
            // The JDK gives GMT for a name that it does not know.
            case TimeZone zone -> !zone.getID().equals("GMT") || text.trim().equals("GMT");
            case null, default -> true;
        };
    }

    private static boolean hasSuffix(String text, @Nullable Object value) {
        return (value instanceof Double || value instanceof Float)
                && SUFFIX.matcher(text).find();
    }

    private static final class CheckedKey extends KeyDeserializer {
        private final KeyDeserializer standard;
        private final Class<?> type;

        CheckedKey(KeyDeserializer standard, Class<?> type) {
            this.standard = standard;
            this.type = type;
        }

        @Override
        public Object deserializeKey(String name, DeserializationContext context) throws IOException {
            Object key = standard.deserializeKey(name, context);
            return says(name, key, DateTexts.STANDARD) && !hasSuffix(name, key)
                    ? key
                    : context.reportInputMismatch(type, "%s is no %s", name, type.getSimpleName());
        }
    }

    private static final class Checked extends DelegatingDeserializer {
        private final boolean isThorough;
        private final DateTexts dates;

        Checked(JsonDeserializer<?> standard, boolean isThorough) {
            this(standard, isThorough, DateTexts.STANDARD);
        }

        private Checked(JsonDeserializer<?> standard, boolean isThorough, DateTexts dates) {
            super(standard);
            this.isThorough = isThorough;
            this.dates = dates;
        }

        @Override
        protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> standard) {
            return new Checked(standard, isThorough, dates);
        }

        @Override
        public JsonDeserializer<?> createContextual(DeserializationContext context, BeanProperty property)
                throws JsonMappingException {
            JsonFormat.Value format = findFormatOverrides(context, property, handledType());
            Checked checked = (Checked) super.createContextual(context, property);
            if (isDate(handledType())) {
                return new Checked(checked.getDelegatee(), isThorough, DateTexts.of(format));
            }
            return handledType().isEnum() && format.getShape().isNumeric() ? checked.getDelegatee() : checked;
        }

        @Override
        public Object deserialize(JsonParser json, DeserializationContext context) throws IOException {
            Object value = super.deserialize(json, context);
            boolean fits = switch (value) {
                case Boolean _ ->
                    !json.hasToken(JsonToken.VALUE_NUMBER_INT) || json.getText().matches("[01]");
                case Enum<?> constant -> {
                    // Jackson trims a name that it does not know.
                    String text = isThorough ? json.getText().trim() : json.getText();
                    yield !isNumber(text)
                            || (json.hasToken(JsonToken.VALUE_STRING)
                                    && (text.equals(nameOf(constant))
                                            || json.getText().equals(nameOf(constant))));
                }
                case Date _, Calendar _ when !json.hasToken(JsonToken.VALUE_STRING) -> true;
                case null, default -> says(json.getText(), value, dates);
            };
            return fits && !(isThorough && bendsText(json, value))
                    ? value
                    : context.reportInputMismatch(
                            this, "%s is no %s", json.getText(), handledType().getSimpleName());
        }

        /// An enum's annotation may ask for null in place of an unknown name.
        private boolean bendsText(JsonParser json, @Nullable Object value) throws IOException {
            return json.hasToken(JsonToken.VALUE_STRING)
                    && (value == null ? !handledType().isEnum() : hasSuffix(json.getText(), value));
        }

        private static boolean isNumber(String text) {
            return !text.isEmpty()
                    && Character.isDigit(text.charAt(0))
                    && text.chars().allMatch(Character::isDigit);
        }

        private static String nameOf(Enum<?> constant) {
            return Mappers.SECOND
                    .get(constant.getDeclaringClass())
                    .valueToTree(constant)
                    .asText();
        }
    }

    /// Reads an array of primitives one by one, so that each is checked.
    static final class Elements extends DelegatingDeserializer {
        Elements(JsonDeserializer<?> standard) {
            super(standard);
        }

        @Override
        protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> standard) {
            return new Elements(standard);
        }

        @Override
        public Object deserialize(JsonParser json, DeserializationContext context) throws IOException {
            if (!json.isExpectedStartArrayToken()) {
                return super.deserialize(json, context);
            }
            Class<?> element = handledType().getComponentType();
            JsonDeserializer<Object> each = context.findRootValueDeserializer(context.constructType(element));
            List<Object> elements = new ArrayList<>();
            while (json.nextToken() != JsonToken.END_ARRAY) {
                elements.add(each.deserialize(json, context));
            }
            Object array = Array.newInstance(element, elements.size());
            for (int i = 0; i < elements.size(); i++) {
                Array.set(array, i, elements.get(i));
            }
            return array;
        }
    }

    /// For a field that is an `Object` or a `Number`: a fraction is a `Double`, unless that would lose digits.
    private static final class AnyNumber extends NumberDeserializers.NumberDeserializer {
        @Override
        public Object deserialize(JsonParser json, DeserializationContext context) throws IOException {
            if (!json.hasToken(JsonToken.VALUE_NUMBER_FLOAT) || json.isNaN()) {
                return super.deserialize(json, context);
            }
            String text = json.getText();
            double near = Double.parseDouble(text);
            BigDecimal exact = new BigDecimal(text);
            return Double.isFinite(near) && isPrinted(near, exact) ? (Object) near : exact;
        }

        /// Some writers print a double with 17 digits, where fewer would do.
        private static boolean isPrinted(double near, BigDecimal exact) {
            return BigDecimal.valueOf(near).compareTo(exact) == 0
                    || new BigDecimal(near).round(new MathContext(17)).compareTo(exact) == 0;
        }
    }
}
