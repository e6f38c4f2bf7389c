package dev.tidewater.api;

import static java.lang.invoke.MethodType.methodType;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import dev.tidewater.internal.graph.Varints;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;

/// A Protobuf field whose numbers are varints, and the conversions between those and a record's component.
record NumberField(FieldDescriptor descriptor, Kind kind, RecordComponent component) {
    /// How a number of one type becomes a varint. Narrower Java types are cast to and from a long.
    enum Kind {
        INT32(int.class),
        UINT32(int.class),
        SINT32(int.class),
        INT64(long.class),
        UINT64(long.class),
        SINT64(long.class),
        BOOL(boolean.class);

        final Class<?> javaType;

        Kind(Class<?> javaType) {
            this.javaType = javaType;
        }

        static long fromVarint(Kind kind, long varint) {
            if (kind == SINT32 || kind == SINT64) {
                long zigzag = kind == SINT32 ? varint & 0xffff_ffffL : varint;
                return (zigzag >>> 1) ^ -(zigzag & 1);
            }
            return kind == BOOL && varint != 0 ? 1 : varint;
        }

        static long toVarint(Kind kind, long number) {
            if (kind == SINT32 || kind == SINT64) {
                return (number << 1) ^ (number >> 63);
            }
            return kind == UINT32 ? number & 0xffff_ffffL : number;
        }
    }

    /// The field with the component's name. Throws [IllegalArgumentException] if there is none that fits.
    static NumberField of(Descriptor message, RecordComponent component) {
        for (FieldDescriptor field : message.getFields()) {
            for (Kind kind : Kind.values()) {
                boolean fits = field.isRepeated()
                        ? field.isPacked() && kind.javaType == int.class && component.getType() == int[].class
                        : !field.hasPresence() && component.getType() == kind.javaType;
                if (fits
                        && kind.name().equals(field.getType().name())
                        && field.getJsonName().equals(component.getName())) {
                    return new NumberField(field, kind, component);
                }
            }
        }
        throw new IllegalArgumentException("%s has no plain integer, bool or packed 32-bit field for '%s %s'"
                .formatted(message.getFullName(), component.getType().getSimpleName(), component.getName()));
    }

    private boolean isList() {
        return descriptor.isRepeated();
    }

    private int tag() {
        return descriptor.getNumber() << 3
                | (isList() ? WireFormat.WIRETYPE_LENGTH_DELIMITED : WireFormat.WIRETYPE_VARINT);
    }

    /// Takes [PlainFields], and gives the component.
    MethodHandle reader() throws ReflectiveOperationException {
        MethodHandle read = MethodHandles.lookup()
                .findVirtual(
                        PlainFields.class,
                        isList() ? "list" : "number",
                        methodType(isList() ? int[].class : long.class, int.class, Kind.class));
        return MethodHandles.explicitCastArguments(
                MethodHandles.insertArguments(read, 1, tag(), kind),
                methodType(component.getType(), PlainFields.class));
    }

    /// Takes the record and a [ByteWriter], and appends the field.
    MethodHandle writer() throws ReflectiveOperationException {
        Class<?> value = isList() ? int[].class : long.class;
        MethodHandle write = MethodHandles.lookup()
                .findStatic(
                        NumberField.class,
                        "write",
                        methodType(void.class, int.class, Kind.class, value, ByteWriter.class));
        Method accessor = component.getAccessor();
        accessor.setAccessible(true);
        MethodHandle get = MethodHandles.explicitCastArguments(
                MethodHandles.lookup().unreflect(accessor), methodType(value, component.getDeclaringRecord()));
        return MethodHandles.filterArguments(MethodHandles.insertArguments(write, 0, tag(), kind), 0, get);
    }

    static void write(int tag, Kind kind, long number, ByteWriter out) {
        if (number != 0) {
            int at = out.reserve(2 * Varints.ROOM);
            at = Varints.put(out.array(), at, Integer.toUnsignedLong(tag));
            out.truncate(Varints.put(out.array(), at, Kind.toVarint(kind, number)));
        }
    }

    static void write(int tag, Kind kind, int[] list, ByteWriter out) {
        long size = 0;
        for (int number : list) {
            size += ByteWriter.varintBytes(Kind.toVarint(kind, number));
        }
        write(tag, Kind.UINT64, size, out);
        for (int number : list) {
            out.putVarint(Kind.toVarint(kind, number));
        }
    }
}
