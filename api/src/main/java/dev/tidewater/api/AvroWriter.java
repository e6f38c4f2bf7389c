package dev.tidewater.api;

import dev.tidewater.internal.graph.Rules;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalTime;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.apache.avro.Conversion;
import org.apache.avro.Conversions;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericContainer;
import org.apache.avro.generic.GenericFixed;
import org.apache.avro.generic.IndexedRecord;
import org.apache.avro.io.Encoder;
import org.apache.avro.specific.SpecificData;
import org.apache.avro.specific.SpecificDatumWriter;
import org.apache.avro.util.Utf8;
import org.jspecify.annotations.Nullable;

/// Writes one Avro value, with map entries in order. It refuses what Avro would change to make it fit, such as a
/// `Long` that is too large for an `int` field.
final class AvroWriter<T> extends SpecificDatumWriter<T> {
    /// Whether that goes for logical types and all kinds of text too.
    private final boolean thorough;

    /// Whether it refuses a number or a `URI` that would come back as its text.
    private final boolean keepsClasses;

    private final boolean keepsUnits;

    private int depth;
    private boolean mayBeUnreadable;

    AvroWriter(Schema schema, SpecificData model, int rules, boolean isStored) {
        super(schema, model);
        keepsClasses = isStored && rules >= Rules.SIXTH;
        keepsUnits = rules >= Rules.SIXTH;
        thorough = rules >= Rules.FOURTH;
        mayBeUnreadable = model.useCustomCoders();
    }

    /// A map may have one key as a `String` and as a `Utf8`, and a `Utf8` may hold any bytes.
    boolean mayBeUnreadable() {
        return mayBeUnreadable;
    }

    @Override
    protected Iterable<Map.Entry<Object, Object>> getMapEntries(Object map) {
        mayBeUnreadable = true;
        return Erasure.<Map<Object, Object>>erase(map).entrySet().stream()
                .sorted(Comparator.comparing(entry -> entry.getKey().toString()))
                .toList();
    }

    @Override
    protected void writeWithoutConversion(Schema schema, Object datum, Encoder out) throws IOException {
        if (schema.getType() == plainTypeOf(datum)) {
            super.writeWithoutConversion(schema, datum, out);
            return;
        }
        int before = depth;
        switch (schema.getType()) {
            case RECORD, ARRAY, MAP -> depth = Nesting.inside(depth);
            case INT, LONG, FLOAT, DOUBLE -> checkFits(schema.getType(), datum);
            default -> {}
        }
        if (datum instanceof GenericContainer given && !given.getSchema().equals(schema)) {
            checkAlike(schema, given.getSchema());
            if (keepsUnits) {
                checkUnits(schema, given);
            }
        }
        if (thorough
                && schema.getType() == Schema.Type.FIXED
                && datum instanceof GenericFixed fixed
                && fixed.bytes().length != schema.getFixedSize()) {
            throw new IllegalArgumentException("%d bytes do not fit %s".formatted(fixed.bytes().length, schema));
        }
        super.writeWithoutConversion(schema, datum, out);
        depth = before;
    }

    @Override
    protected void writeString(Object datum, Encoder out) throws IOException {
        if (datum instanceof String text) {
            PlainCodecs.checkWhole(text);
        } else if (datum instanceof Utf8 raw) {
            mayBeUnreadable |= !isAscii(raw);
        } else if (thorough) {
            PlainCodecs.checkWhole(datum.toString());
        }
        super.writeString(datum, out);
    }

    private static boolean isAscii(Utf8 text) {
        byte[] bytes = text.getBytes();
        int bits = 0;
        for (int i = 0; i < text.getByteLength(); i++) {
            bits |= bytes[i];
        }
        return bits >= 0;
    }

    /// The type that a value has with no conversion and no loss, if its class alone decides that.
    private static Schema.@Nullable Type plainTypeOf(@Nullable Object datum) {
        return switch (datum) {
            case null -> Schema.Type.NULL;
            case Long _ -> Schema.Type.LONG;
            case Integer _ -> Schema.Type.INT;
            case String _, Utf8 _ -> Schema.Type.STRING;
            case Double _ -> Schema.Type.DOUBLE;
            case Float _ -> Schema.Type.FLOAT;
            case Boolean _ -> Schema.Type.BOOLEAN;
            default -> null;
        };
    }

    @Override
    protected void writeString(Schema schema, Object datum, Encoder out) throws IOException {
        if (keepsClasses
                && datum != null
                && !(datum instanceof CharSequence)
                && schema.getProp(SpecificData.CLASS_PROP) == null) {
            throw new IllegalArgumentException("a %s would come back from an Avro string as text"
                    .formatted(datum.getClass().getSimpleName()));
        }
        super.writeString(schema, datum, out);
    }

    /// Avro takes the first branch for a value's class. Only a time of day can have two, as an `int` and as a `long`.
    @Override
    protected int resolveUnion(Schema union, Object datum) {
        Schema.Type plain = plainTypeOf(datum);
        List<Schema> branches = union.getTypes();
        if (plain != null && branches.size() == 2) {
            // Most unions are a type and null, and Avro finds a branch by its name.
            for (int i = 0; i < 2; i++) {
                if (branches.get(i).getType() == plain
                        && (datum == null || branches.get(1 - i).getType() == Schema.Type.NULL)) {
                    return i;
                }
            }
        }
        if (thorough && datum instanceof LocalTime time && time.toNanoOfDay() % 1_000_000 != 0) {
            Integer index = union.getIndexNamed(Schema.Type.LONG.getName());
            if (index != null
                    && union.getTypes().get(index).getLogicalType() instanceof LogicalTypes.TimeMicros micros
                    && getData().getConversionByClass(LocalTime.class, micros) != null) {
                return index;
            }
        }
        return super.resolveUnion(union, datum);
    }

    /// A time loses the digits that its logical type has no room for.
    @Override
    protected <C> Object convert(
            Schema schema, LogicalType type, @Nullable Conversion<C> conversion, @Nullable Object datum) {
        Object raw = super.convert(schema, type, conversion, datum);
        if (thorough && conversion != null && datum != null) {
            Object back = Conversions.convertToLogicalType(
                    raw instanceof ByteBuffer bytes ? bytes.duplicate() : raw, schema, type, conversion);
            if (!(datum instanceof BigDecimal decimal
                    ? decimal.compareTo((BigDecimal) back) == 0
                    : datum.equals(back))) {
                throw new IllegalArgumentException(
                        "%s does not fit an Avro %s, and would become %s".formatted(datum, type.getName(), back));
            }
        }
        return raw;
    }

    /// Avro takes a record's fields by their places, and as much of a fixed as it has room for.
    private static void checkAlike(Schema schema, Schema given) {
        boolean differs = given.getType() == schema.getType()
                && switch (schema.getType()) {
                    case RECORD -> !namesOf(schema).equals(namesOf(given));
                    case FIXED -> schema.getFixedSize() != given.getFixedSize();
                    default -> false;
                };
        if (differs) {
            throw new IllegalArgumentException("a value of " + given + " does not fit " + schema);
        }
    }

    private static void checkUnits(Schema schema, GenericContainer given) {
        if (given instanceof IndexedRecord record && schema.getType() == Schema.Type.RECORD) {
            for (Schema.Field field : record.getSchema().getFields()) {
                AvroUnits.checkAlike(schema.getField(field.name()).schema(), field.schema(), record.get(field.pos()));
            }
        } else {
            AvroUnits.checkAlike(schema, given.getSchema(), given);
        }
    }

    private static List<String> namesOf(Schema record) {
        return record.getFields().stream().map(Schema.Field::name).toList();
    }

    private static void checkFits(Schema.Type type, Object datum) {
        if (datum instanceof Number number) {
            Number written = switch (type) {
                case INT -> Integer.valueOf(number.intValue());
                case LONG -> Long.valueOf(number.longValue());
                case FLOAT -> Float.valueOf(number.floatValue());
                default -> Double.valueOf(number.doubleValue());
            };
            if (!written.equals(number) && !isSame(written, number)) {
                throw new IllegalArgumentException(
                        "%s does not fit an Avro %s, and would become %s".formatted(number, type.getName(), written));
            }
        }
    }

    /// The same as they are printed, so that the double 0.1 fits a float, or as doubles, so that the reverse holds too.
    private static boolean isSame(Number written, Number given) {
        if (given instanceof Double || given instanceof Float) {
            if (Double.compare(written.doubleValue(), given.doubleValue()) == 0 && !(written instanceof Long)) {
                return true;
            }
        }
        return Double.isFinite(written.doubleValue())
                && Double.isFinite(given.doubleValue())
                && new BigDecimal(written.toString()).compareTo(new BigDecimal(given.toString())) == 0;
    }
}
