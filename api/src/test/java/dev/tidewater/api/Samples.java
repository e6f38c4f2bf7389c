package dev.tidewater.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.type.TypeFactory;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.math.BigInteger;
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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.UUID;

/// Records as users write them, and awkward random values of them.
final class Samples {
    enum Color {
        RED,
        GREEN {},
        BLUE
    }

    record Numbers(
            byte b,
            short s,
            int i,
            long l,
            float f,
            double d,
            char c,
            boolean z,
            Long boxed,
            BigDecimal money,
            BigInteger big,
            OptionalLong maybe) {}

    record Times(
            Instant instant,
            LocalDate date,
            LocalTime time,
            LocalDateTime local,
            OffsetTime offsetTime,
            OffsetDateTime offset,
            ZonedDateTime zoned,
            Year year,
            YearMonth month,
            MonthDay day,
            Duration duration,
            Period period,
            ZoneId zone,
            ZoneOffset fixed) {}

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
    @JsonSubTypes({
        @JsonSubTypes.Type(value = Leaf.class, name = "leaf"),
        @JsonSubTypes.Type(value = Branch.class, name = "branch")
    })
    sealed interface Node {}

    record Leaf(String text, double weight) implements Node {}

    record Branch(Set<Node> children) implements Node {}

    record Box<T>(T value, List<T> more) {}

    @SuppressWarnings("ArrayRecordComponent")
    record Containers(
            Set<Color> colors,
            Map<String, Set<Long>> sets,
            Map<LocalDate, BigDecimal> byDay,
            Map<Color, UUID> ids,
            LinkedHashSet<String> recent,
            LinkedHashMap<String, Integer> ranks,
            Optional<Instant> seen,
            Box<Box<Long>> boxes,
            byte[] bytes,
            double[] reals,
            String[][] grid,
            Node tree) {}

    static final List<Class<?>> TYPES = List.of(Numbers.class, Times.class, Containers.class, Node.class);

    private final Random random;

    Samples(long seed) {
        random = new Random(seed);
    }

    Object of(Class<?> type) {
        return of(TypeFactory.defaultInstance().constructType(type), 0);
    }

    private Object orNull(JavaType type, int depth) {
        boolean mayBeNull =
                !type.isPrimitive() && !type.getRawClass().getSimpleName().startsWith("Optional");
        return mayBeNull && random.nextInt(10) == 0 ? null : of(type, depth + 1);
    }

    private Object of(JavaType type, int depth) {
        Class<?> raw = type.getRawClass();
        int size = depth > 5 ? 0 : random.nextInt(4);
        if (raw.isEnum()) {
            return oneOf(raw.getEnumConstants());
        } else if (raw.isSealed() && raw.isInterface()) {
            return of(TypeFactory.defaultInstance().constructType(oneOf(raw.getPermittedSubclasses())), depth);
        } else if (raw.isRecord()) {
            return record(type, depth);
        } else if (raw == Optional.class) {
            return Optional.ofNullable(orNull(type.containedType(0), depth));
        } else if (raw.isArray()) {
            Object array = Array.newInstance(raw.getComponentType(), size);
            for (int i = 0; i < size; i++) {
                Array.set(array, i, orNull(type.getContentType(), depth));
            }
            return array;
        } else if (type.isMapLikeType()) {
            Map<Object, Object> map = raw == Map.class ? new HashMap<>() : new LinkedHashMap<>();
            for (int i = 0; i < size; i++) {
                Object key = of(type.getKeyType(), depth);
                map.put(
                        key instanceof String text ? new String(text.getBytes(UTF_8), UTF_8) : key,
                        orNull(type.getContentType(), depth));
            }
            return map;
        } else if (type.isCollectionLikeType()) {
            Collection<Object> all =
                    raw == List.class ? new ArrayList<>() : raw == Set.class ? new HashSet<>() : new LinkedHashSet<>();
            for (int i = 0; i < size; i++) {
                all.add(orNull(type.getContentType(), depth));
            }
            return all;
        }
        return scalar(raw.getSimpleName());
    }

    private Object record(JavaType type, int depth) {
        Object[] parts = Arrays.stream(type.getRawClass().getRecordComponents())
                .map(part -> orNull(
                        TypeFactory.defaultInstance().resolveMemberType(part.getGenericType(), type.getBindings()),
                        depth))
                .toArray();
        try {
            return type.getRawClass().getDeclaredConstructors()[0].newInstance(parts);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private Object scalar(String type) {
        long number = oneOf(0L, -1L, Long.MIN_VALUE, Long.MAX_VALUE, (1L << 53) + 1, random.nextLong());
        double real = oneOf(
                Double.NaN, -0.0, Double.NEGATIVE_INFINITY, Double.MIN_VALUE, 0.1, Double.longBitsToDouble(number));
        ZoneId zone = ZoneId.of(oneOf("Europe/Berlin", "Asia/Kolkata", "UTC", "Z", "-03:30:15"));
        // The first is the second time that Berlin's clocks showed 02:30 that night.
        ZonedDateTime time = Instant.ofEpochSecond(
                        oneOf(1_792_891_800L, 0L, number >> 12, number >> 27), oneOf(0, 120_000_000, 1))
                .atZone(zone);
        return switch (type) {
            case "byte" -> (byte) number;
            case "short" -> (short) number;
            case "int", "Integer" -> (int) number;
            case "long", "Long" -> number;
            case "float" -> (float) real;
            case "double" -> real;
            case "char" -> (char) number;
            case "boolean" -> number < 0;
            case "OptionalLong" -> number == 0 ? OptionalLong.empty() : OptionalLong.of(number);
            case "BigInteger" -> BigInteger.valueOf(number).pow(3);
            case "BigDecimal" ->
                new BigDecimal(BigInteger.valueOf(number).multiply(BigInteger.TEN), random.nextInt(-40, 40));
            case "String" ->
                oneOf("", "null", "車", "🚚", "\ud800", "a\udc00", "\"\\\n\0", "?") + oneOf("", "" + number);
            case "UUID" -> new UUID(number, random.nextLong());
            case "Instant" -> time.toInstant();
            case "LocalDate" -> time.toLocalDate();
            case "LocalTime" -> time.toLocalTime();
            case "LocalDateTime" -> time.toLocalDateTime();
            case "OffsetTime" -> time.toOffsetDateTime().toOffsetTime();
            case "OffsetDateTime" -> time.toOffsetDateTime();
            case "ZonedDateTime" -> time;
            case "Year" -> Year.from(time);
            case "YearMonth" -> YearMonth.from(time);
            case "MonthDay" -> MonthDay.from(time);
            case "Duration" -> Duration.ofSeconds(number >> 1, time.getNano());
            case "Period" -> Period.of((int) number, -14, 400);
            case "ZoneId" -> zone;
            case "ZoneOffset" -> time.getOffset();
            default -> throw new IllegalArgumentException(type);
        };
    }

    @SafeVarargs
    private <T> T oneOf(T... choices) {
        return choices[random.nextInt(choices.length)];
    }

    /// Equal for two values exactly if they have the same contents, with the order of those declared with one.
    static Object contents(Object value) {
        return switch (value) {
            case Containers all ->
                Arrays.asList(
                        all.colors,
                        all.sets,
                        all.byDay,
                        all.ids,
                        String.valueOf(all.recent),
                        String.valueOf(all.ranks),
                        all.seen,
                        all.boxes,
                        Arrays.deepToString(new Object[] {all.bytes, all.reals, all.grid}),
                        all.tree);
            default -> value;
        };
    }
}
