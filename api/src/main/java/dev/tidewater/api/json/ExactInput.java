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
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/// Refuses the input that Jackson would turn into another value: 200 into the byte -56, 1e999 into infinity, 7 into
/// true, and 1 into an enum's second constant.
final class ExactInput extends SimpleModule {
    private static final Set<Class<?>> CHECKED = Set.of(byte.class, boolean.class, float.class, double.class);

    /// @param isThorough false for the second and third rules, which check fewer arrays and classes
    ExactInput(boolean isThorough) {
        setDeserializers(new SimpleDeserializers(Map.of(Number.class, new AnyNumber())));
        setDeserializerModifier(new BeanDeserializerModifier() {
            @Override
            public JsonDeserializer<?> modifyDeserializer(
                    DeserializationConfig config, BeanDescription type, JsonDeserializer<?> standard) {
                Class<?> primitive = ClassUtil.primitiveType(type.getBeanClass());
                boolean isDate = Date.class.isAssignableFrom(type.getBeanClass())
                        || Calendar.class.isAssignableFrom(type.getBeanClass());
                return (primitive != null && CHECKED.contains(primitive)) || (isDate && isThorough)
                        ? new Checked(standard, isThorough)
                        : isThorough ? PresentPrimitives.around(standard) : EarlierPrimitives.around(standard, type);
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
        });
    }

    private static final class Checked extends DelegatingDeserializer {
        private static final Pattern BELOW_MILLISECONDS = Pattern.compile(":\\d\\d\\.\\d{3}0*[1-9]");

        /// In a date's pattern `SSSSSS` is a count of milliseconds with zeros in front, and no fraction.
        private static final Pattern OVER_A_SECOND = Pattern.compile(":\\d\\d\\.0*[1-9]\\d{3}");

        private final boolean isThorough;
        private final Pattern unfitTime;

        Checked(JsonDeserializer<?> standard, boolean isThorough) {
            this(standard, isThorough, BELOW_MILLISECONDS);
        }

        private Checked(JsonDeserializer<?> standard, boolean isThorough, Pattern unfitTime) {
            super(standard);
            this.isThorough = isThorough;
            this.unfitTime = unfitTime;
        }

        @Override
        protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> standard) {
            return new Checked(standard, isThorough, unfitTime);
        }

        @Override
        public JsonDeserializer<?> createContextual(DeserializationContext context, BeanProperty property)
                throws JsonMappingException {
            JsonFormat.Value format = findFormatOverrides(context, property, handledType());
            Checked checked = (Checked) super.createContextual(context, property);
            if (format.getPattern().contains("SSSS")) {
                return new Checked(checked.getDelegatee(), isThorough, OVER_A_SECOND);
            }
            return handledType().isEnum() && format.getShape().isNumeric() ? checked.getDelegatee() : checked;
        }

        @Override
        public Object deserialize(JsonParser json, DeserializationContext context) throws IOException {
            Object value = super.deserialize(json, context);
            boolean fits = switch (value) {
                case Byte small -> small >= 0 || json.getText().contains("-");
                case Boolean _ ->
                    !json.hasToken(JsonToken.VALUE_NUMBER_INT) || json.getText().matches("[01]");
                case Number real ->
                    !Double.isInfinite(real.doubleValue()) || json.getText().contains("I");
                case Enum<?> constant -> {
                    // Jackson trims a name that it does not know.
                    String text = isThorough ? json.getText().trim() : json.getText();
                    yield !isNumber(text)
                            || (json.hasToken(JsonToken.VALUE_STRING)
                                    && (text.equals(nameOf(constant))
                                            || json.getText().equals(nameOf(constant))));
                }
                case Date _, Calendar _ -> !unfitTime.matcher(json.getText()).find();
                case null, default -> true;
            };
            return fits
                    ? value
                    : context.reportInputMismatch(
                            this, "%s is no %s", json.getText(), handledType().getSimpleName());
        }

        private static boolean isNumber(String text) {
            return !text.isEmpty()
                    && Character.isDigit(text.charAt(0))
                    && text.chars().allMatch(Character::isDigit);
        }

        private static String nameOf(Enum<?> constant) {
            return Mappers.SECOND.valueToTree(constant).asText();
        }
    }

    /// Reads an array of primitives one by one, so that each is checked.
    private static final class Elements extends DelegatingDeserializer {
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
