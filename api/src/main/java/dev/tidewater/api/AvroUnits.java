package dev.tidewater.api;

import static java.util.Objects.requireNonNullElse;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericFixed;
import org.jspecify.annotations.Nullable;

/// The logical types of Avro, which give a bare number or its bytes a unit or a scale.
final class AvroUnits {
    private AvroUnits() {}

    static @Nullable String of(Schema schema) {
        if (!(schema.getObjectProp("logicalType") instanceof String name)) {
            return null;
        }
        return name.equals("decimal") ? name + " scale=" + requireNonNullElse(schema.getObjectProp("scale"), 0) : name;
    }

    /// Refuses a value that would mean something else under the wanted schema. It does not look into records.
    static void checkAlike(Schema wanted, Schema given, @Nullable Object value) {
        if (!wanted.equals(given) && isBare(value)) {
            List<String> to = within(wanted);
            List<String> from = within(given);
            if (!to.isEmpty() && !to.containsAll(from)) {
                throw new IllegalArgumentException(
                        "an Avro %s would be taken for a %s: convert it, and put it into a record of the codec's schema"
                                .formatted(String.join(" or ", from), String.join(" or ", to)));
            }
        }
    }

    private static List<String> within(Schema schema) {
        return AvroParts.downToRecords(schema)
                .map(AvroUnits::of)
                .filter(Objects::nonNull)
                .toList();
    }

    /// Unlike a `BigDecimal` or an `Instant`, which Avro converts.
    private static boolean isBare(@Nullable Object value) {
        return switch (value) {
            case Integer _, Long _, ByteBuffer _, GenericFixed _ -> true;
            case Collection<?> all -> all.stream().anyMatch(AvroUnits::isBare);
            case Map<?, ?> map -> isBare(map.values());
            case null, default -> false;
        };
    }
}
