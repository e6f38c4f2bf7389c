package dev.tidewater.api.fields;

import static java.lang.invoke.MethodType.methodType;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Form;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.nio.ByteBuffer;
import java.sql.Timestamp;
import java.time.Instant;
import java.util.BitSet;
import java.util.Currency;
import java.util.Date;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/// Stores one of the JDK's value classes.
///
/// @param declared may be primitive
@SuppressWarnings("JavaUtilDate") // Users' classes have them.
record Scalar(Class<?> declared, BiConsumer<Object, ByteWriter> writer, Function<ByteBuffer, ?> reader)
        implements Storer {
    private static final Map<Class<?>, Scalar> BY_CLASS = new HashMap<>();
    private static final Map<String, Scalar> BY_NAME = new HashMap<>();

    static {
        number(Boolean.class, flag -> flag ? 1 : 0, bits -> bits != 0);
        number(Byte.class, Byte::longValue, bits -> (byte) bits);
        number(Short.class, Short::longValue, bits -> (short) bits);
        number(Character.class, letter -> letter, bits -> (char) bits);
        number(Integer.class, Integer::longValue, bits -> (int) bits);
        number(Long.class, Long::longValue, bits -> bits);
        number(AtomicBoolean.class, flag -> flag.get() ? 1 : 0, bits -> new AtomicBoolean(bits != 0));
        number(AtomicInteger.class, AtomicInteger::get, bits -> new AtomicInteger((int) bits));
        number(AtomicLong.class, AtomicLong::get, AtomicLong::new);
        number(Date.class, Date::getTime, Date::new);
        add(Float.class, (real, out) -> out.putInt(Float.floatToIntBits(real)), ByteBuffer::getFloat);
        add(Double.class, (real, out) -> out.putLong(Double.doubleToLongBits(real)), ByteBuffer::getDouble);
        bytes(byte[].class, bytes -> bytes, bytes -> bytes);
        bytes(BigInteger.class, BigInteger::toByteArray, BigInteger::new);
        bytes(BitSet.class, BitSet::toByteArray, BitSet::valueOf);
        add(
                BigDecimal.class,
                (decimal, out) -> {
                    Wire.putBytes(decimal.unscaledValue().toByteArray(), out);
                    Wire.putSigned(decimal.scale(), out);
                },
                in -> new BigDecimal(new BigInteger(Wire.bytes(in)), (int) Wire.signed(in)));
        text(String.class, text -> text, text -> text);
        text(StringBuilder.class, Object::toString, StringBuilder::new);
        text(UUID.class, Object::toString, UUID::fromString);
        text(URI.class, Object::toString, URI::create);
        text(Currency.class, Currency::getCurrencyCode, Currency::getInstance);
        text(Locale.class, Locale::toLanguageTag, Locale::forLanguageTag);
        text(Timestamp.class, time -> time.toInstant().toString(), text -> Timestamp.from(Instant.parse(text)));
        text(
                OptionalInt.class,
                maybe -> maybe.isEmpty() ? "" : "" + maybe.getAsInt(),
                text -> text.isEmpty() ? OptionalInt.empty() : OptionalInt.of(Integer.parseInt(text)));
        text(
                OptionalLong.class,
                maybe -> maybe.isEmpty() ? "" : "" + maybe.getAsLong(),
                text -> text.isEmpty() ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(text)));
        text(
                OptionalDouble.class,
                maybe -> maybe.isEmpty() ? "" : "" + maybe.getAsDouble(),
                text -> text.isEmpty() ? OptionalDouble.empty() : OptionalDouble.of(Double.parseDouble(text)));
        IsoTimes.KINDS.forEach(kind -> text(kind.type(), IsoTimes::textOf, kind.parse()));
    }

    private static <T> void number(Class<T> type, ToLongFunction<T> toBits, LongFunction<T> fromBits) {
        add(
                type,
                (value, out) -> Wire.putSigned(toBits.applyAsLong(value), out),
                in -> fromBits.apply(Wire.signed(in)));
    }

    private static <T> void bytes(Class<T> type, Function<T, byte[]> toBytes, Function<byte[], T> fromBytes) {
        add(type, (value, out) -> Wire.putBytes(toBytes.apply(value), out), in -> fromBytes.apply(Wire.bytes(in)));
    }

    private static <T> void text(Class<T> type, Function<T, String> toText, Function<String, ?> fromText) {
        add(type, (value, out) -> Wire.putText(toText.apply(value), out), in -> fromText.apply(Wire.text(in)));
    }

    private static <T> void add(Class<T> type, BiConsumer<T, ByteWriter> writer, Function<ByteBuffer, ?> reader) {
        boolean isExtensible = !Modifier.isFinal(type.getModifiers()) && !type.isSealed();
        BiConsumer<Object, ByteWriter> checked = (value, out) -> {
            if (isExtensible && value.getClass() != type) {
                throw Storers.notDeclared(value, type);
            }
            writer.accept(type.cast(value), out);
        };
        Class<?> primitive = methodType(type).unwrap().returnType();
        BY_CLASS.put(primitive, new Scalar(primitive, checked, reader));
        BY_CLASS.put(type, new Scalar(type, checked, reader));
        BY_NAME.put(type.getSimpleName(), new Scalar(type, checked, reader));
    }

    static @Nullable Scalar of(Class<?> type) {
        return BY_CLASS.get(type);
    }

    static @Nullable Scalar named(String simpleName) {
        return BY_NAME.get(simpleName);
    }

    /// The same, but refusing a malformed `Locale`, which no language tag stands for.
    Scalar exact() {
        return declared != Locale.class
                ? this
                : new Scalar(
                        declared,
                        (value, out) -> {
                            if (!Locale.forLanguageTag(((Locale) value).toLanguageTag())
                                    .equals(value)) {
                                throw new IllegalArgumentException("the locale '" + value
                                        + "' has no language tag: make it with Locale.forLanguageTag");
                            }
                            write(value, out, 0);
                        },
                        reader);
    }

    @Override
    public void write(Object value, ByteWriter out, int depth) {
        writer.accept(value, out);
    }

    @Override
    public Object read(ByteBuffer in, int depth) {
        return reader.apply(in);
    }

    @Override
    public boolean isFaithful(Set<Slot> seen) {
        return methodType(declared).unwrap().returnType().isPrimitive()
                || declared == String.class
                || declared == byte[].class;
    }

    @Override
    public Form form(Set<String> seen) {
        return Form.of(declared.getSimpleName());
    }
}
