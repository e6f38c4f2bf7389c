package dev.tidewater.api.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.Module;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.ValueInstantiator;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.type.ArrayType;
import com.fasterxml.jackson.databind.type.ReferenceType;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;

/// Reads `1450.0` and `1.45e3` as `1450`, where an integer is wanted. Jackson's own setting would cut `1.5` short too.
final class WholeNumbers extends DelegatingDeserializer {
    private static final Set<Class<?>> INTEGERS = Set.of(
            byte.class,
            short.class,
            int.class,
            long.class,
            Byte.class,
            Short.class,
            Integer.class,
            Long.class,
            BigInteger.class);

    /// Jackson picks a wrapper's creator by the kind of number that it is given.
    private final boolean isWrapper;

    private WholeNumbers(JsonDeserializer<?> standard) {
        super(standard);
        isWrapper = Wrapping.beanIn(standard) != null;
    }

    /// For a class that is made from one integer, such as `record Cents(@JsonValue long value)`.
    static Module inWrappers() {
        return Wrapping.ofReaders("whole numbers in wrappers", (standard, _) -> {
            BeanDeserializerBase bean = Wrapping.beanIn(standard);
            return bean != null && takesOnlyIntegers(bean.getValueInstantiator())
                    ? new WholeNumbers(standard)
                    : standard;
        });
    }

    private static boolean takesOnlyIntegers(ValueInstantiator maker) {
        return (maker.canCreateFromInt() || maker.canCreateFromLong() || maker.canCreateFromBigInteger())
                && !maker.canCreateFromDouble()
                && !maker.canCreateFromBigDecimal();
    }

    static Module module() {
        return new SimpleModule("whole numbers").setDeserializerModifier(new BeanDeserializerModifier() {
            @Override
            public JsonDeserializer<?> modifyDeserializer(
                    DeserializationConfig config, BeanDescription type, JsonDeserializer<?> standard) {
                return INTEGERS.contains(type.getBeanClass()) ? new WholeNumbers(standard) : standard;
            }

            @Override
            public JsonDeserializer<?> modifyReferenceDeserializer(
                    DeserializationConfig config,
                    ReferenceType type,
                    BeanDescription description,
                    JsonDeserializer<?> standard) {
                return type.hasRawClass(OptionalInt.class) || type.hasRawClass(OptionalLong.class)
                        ? new WholeNumbers(standard)
                        : standard;
            }

            @Override
            public JsonDeserializer<?> modifyArrayDeserializer(
                    DeserializationConfig config,
                    ArrayType type,
                    BeanDescription description,
                    JsonDeserializer<?> standard) {
                Class<?> element = type.getContentType().getRawClass();
                if (element == long.class || element == int.class) {
                    return new InArray(standard);
                }
                return element == short.class ? new ExactInput.Elements(standard) : standard;
            }
        });
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> standard) {
        return new WholeNumbers(standard);
    }

    @Override
    public Object deserialize(JsonParser json, DeserializationContext context) throws IOException {
        if (!isAtWholeFloat(json)) {
            return _delegatee.deserialize(json, context);
        }
        try (TokenBuffer integer = context.bufferForInputBuffering(json)) {
            BigInteger number = json.getDecimalValue().toBigInteger();
            if (!isWrapper || number.bitLength() >= Long.SIZE) {
                integer.writeNumber(number);
            } else if (number.bitLength() >= Integer.SIZE) {
                integer.writeNumber(number.longValue());
            } else {
                integer.writeNumber(number.intValue());
            }
            return super.deserialize(integer.asParserOnFirstToken(), context);
        }
    }

    /// An exponent must not make a number longer than one that could be written out.
    private static boolean isAtWholeFloat(JsonParser json) throws IOException {
        if (!json.hasToken(JsonToken.VALUE_NUMBER_FLOAT) || json.isNaN()) {
            return false;
        }
        BigDecimal number = json.getDecimalValue();
        return Math.abs((long) number.scale()) <= StreamReadConstraints.DEFAULT_MAX_NUM_LEN
                && number.stripTrailingZeros().scale() <= 0;
    }

    /// Lets Jackson fill a `long[]` or an `int[]` itself, in less than half the time that reading each element takes.
    private static final class InArray extends DelegatingDeserializer {
        InArray(JsonDeserializer<?> standard) {
            super(standard);
        }

        @Override
        protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> standard) {
            return new InArray(standard);
        }

        @Override
        public Object deserialize(JsonParser json, DeserializationContext context) throws IOException {
            try {
                return super.deserialize(new AsIntegers(json), context);
            } catch (ArithmeticException _) {
                return context.reportInputMismatch(
                        this, "%s is no %s", json.getText(), handledType().getComponentType());
            }
        }
    }

    private static final class AsIntegers extends JsonParserDelegate {
        private boolean isWhole;

        AsIntegers(JsonParser json) {
            super(json);
        }

        @Override
        public JsonToken nextToken() throws IOException {
            JsonToken token = super.nextToken();
            isWhole = isAtWholeFloat(delegate);
            return isWhole ? JsonToken.VALUE_NUMBER_INT : token;
        }

        @Override
        public long getLongValue() throws IOException {
            return isWhole ? getDecimalValue().longValueExact() : super.getLongValue();
        }

        @Override
        public int getIntValue() throws IOException {
            return isWhole ? getDecimalValue().intValueExact() : super.getIntValue();
        }
    }
}
