package dev.tidewater.internal.sharing;

import dev.tidewater.internal.sharing.Nature.Plain;
import java.io.File;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URL;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalAmount;
import java.util.Comparator;
import java.util.Currency;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Judges the [Nature] of each class.
final class Natures {
    /// The JDK's own classes of these types cannot change.
    private static final List<Class<?>> IMMUTABLE_IN_JDK = List.of(
            String.class,
            Boolean.class,
            Character.class,
            Byte.class,
            Short.class,
            Integer.class,
            Long.class,
            Float.class,
            Double.class,
            BigInteger.class,
            BigDecimal.class,
            MathContext.class,
            OptionalInt.class,
            OptionalLong.class,
            OptionalDouble.class,
            TemporalAccessor.class,
            TemporalAmount.class,
            ZoneId.class,
            DateTimeFormatter.class,
            UUID.class,
            Locale.class,
            Currency.class,
            Charset.class,
            Pattern.class,
            URI.class,
            URL.class,
            InetAddress.class,
            InetSocketAddress.class,
            Path.class,
            File.class,
            Class.class);

    /// Without a limit, the paths through classes that hold others several times over would multiply.
    private static final int FEW_LEADS = 8;

    private static final ClassValue<Nature> ALL = new ClassValue<>() {
        @Override
        protected Nature computeValue(Class<?> type) {
            return judge(type, new HashMap<>());
        }
    };

    private Natures() {}

    static Nature of(@Nullable Object object) {
        return object == null ? Plain.IMMUTABLE : ALL.get(object.getClass());
    }

    /// @param known the final classes that have been met on the way
    private static Nature judge(Class<?> type, Map<Class<?>, Nature> known) {
        if (Anatomies.isNotEntered(type) || (Anatomies.isOfJdk(type) && isImmutableInJdk(type))) {
            return Plain.IMMUTABLE;
        }
        OwnFields fields = Anatomies.hasOnlyOwnFields(type) ? OwnFields.of(type) : null;
        if (fields != null && fields.areFinal()) {
            List<MethodHandle> leads =
                    fields.all().flatMap(field -> leadsThrough(field, known)).toList();
            return leads.isEmpty() ? Plain.IMMUTABLE : new Nature.Frozen(fields, leads);
        }
        Anatomy anatomy = Anatomies.of(type);
        anatomy = anatomy != null ? anatomy : Anatomies.ofOwnEntry(type);
        anatomy = anatomy != null ? anatomy : Watched.of(type);
        return anatomy == null ? Plain.OPAQUE : new Nature.Mutable(anatomy);
    }

    private static boolean isImmutableInJdk(Class<?> type) {
        return type == Object.class
                || (Comparator.class.isAssignableFrom(type)
                        && type.getPackageName().equals("java.util"))
                || IMMUTABLE_IN_JDK.stream().anyMatch(immutable -> immutable.isAssignableFrom(type));
    }

    /// Goes on through the fields of final classes, so that no event has to look at the objects on the way. A class
    /// that leads back to itself is not known yet, and its objects are looked at one by one.
    private static Stream<MethodHandle> leadsThrough(Field field, Map<Class<?>, Nature> known) {
        Class<?> declared = field.getType();
        if (declared.isPrimitive() || declared.isEnum()) {
            return Stream.empty();
        }
        if (Modifier.isFinal(declared.getModifiers()) && known.putIfAbsent(declared, Plain.OPAQUE) == null) {
            known.put(declared, judge(declared, known));
        }
        Nature held = known.get(declared);
        if (held == Plain.IMMUTABLE) {
            return Stream.empty();
        }
        MethodHandle getter = OwnFields.getterOf(field);
        return held instanceof Nature.Frozen(Anatomy _, List<MethodHandle> leads) && leads.size() <= FEW_LEADS
                ? leads.stream().map(lead -> MethodHandles.filterReturnValue(getter, lead))
                : Stream.of(getter);
    }
}
