package dev.tidewater.api;

import static java.lang.invoke.MethodType.methodType;

import com.google.protobuf.Message;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/// Standard Protobuf, straight to and from a record of numbers, with no message or builder in between.
///
/// It parses only plain input itself: the record's own fields, with tags of one byte and each list in one piece. All
/// else goes to the message's own parser, so exactly that parser's input is accepted.
final class ProtobufRecordCodec<R> implements Codec<R> {
    private static final int[] EMPTY = {};

    private final Codec<Message> standard;
    private final NumberField[] fields;

    /// For each byte that is the tag of a field, 1 more than its index, negated for a list. Otherwise 0.
    private final int[] byTag = new int[256];

    private final int[] listIndexes;

    /// From each field's varint and list, by index, to the record.
    private final MethodHandle create;

    /// Takes the record and a [ByteWriter].
    private final MethodHandle write;

    ProtobufRecordCodec(Message prototype, Class<R> type) {
        RecordComponent[] components = type.getRecordComponents();
        standard = new ProtobufCodec<>(prototype);
        fields = Arrays.stream(components)
                .map(component -> NumberField.of(prototype.getDescriptorForType(), component))
                .toArray(NumberField[]::new);
        listIndexes = IntStream.range(0, fields.length)
                .filter(i -> fields[i].isList())
                .toArray();
        for (int i = 0; i < fields.length; i++) {
            if (Integer.toUnsignedLong(fields[i].tag()) <= Byte.MAX_VALUE) {
                byTag[fields[i].tag()] = fields[i].isList() ? -(i + 1) : i + 1;
            }
        }
        try {
            create = creator(type, components);
            write = writer(type, components);
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("cannot use " + type, e);
        }
    }

    private MethodHandle creator(Class<R> type, RecordComponent[] components) throws ReflectiveOperationException {
        Constructor<R> constructor = type.getDeclaredConstructor(
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
        constructor.setAccessible(true);
        MethodHandle handle = MethodHandles.lookup().unreflectConstructor(constructor);
        for (int i = 0; i < fields.length; i++) {
            handle = MethodHandles.filterArguments(handle, i, fields[i].reader(i));
        }
        int[] sources =
                Arrays.stream(fields).mapToInt(field -> field.isList() ? 1 : 0).toArray();
        return MethodHandles.permuteArguments(handle, methodType(type, long[].class, int[][].class), sources)
                .asType(methodType(Object.class, long[].class, int[][].class));
    }

    /// Writes the fields in order of their numbers, as the message would.
    private MethodHandle writer(Class<R> type, RecordComponent[] components) throws ReflectiveOperationException {
        MethodHandle handle = MethodHandles.empty(methodType(void.class, type, ByteWriter.class));
        for (int i : IntStream.range(0, fields.length)
                .boxed()
                .sorted(Comparator.comparingInt(i -> -fields[i].descriptor().getNumber()))
                .toList()) {
            Method accessor = components[i].getAccessor();
            accessor.setAccessible(true);
            handle = MethodHandles.foldArguments(
                    handle,
                    MethodHandles.filterArguments(
                            fields[i].writer(), 0, MethodHandles.lookup().unreflect(accessor)));
        }
        return handle.asType(methodType(void.class, Object.class, ByteWriter.class));
    }

    @Override
    public String type() {
        return standard.type();
    }

    /// A test may send the message in place of the record.
    @Override
    public void encode(R value, ByteWriter out) {
        if (value instanceof Message message) {
            standard.encode(message, out);
            return;
        }
        try {
            write.invokeExact((Object) value, out);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    @Override
    public R decode(byte[] bytes, int offset, int length) {
        long[] varints = new long[fields.length];
        int[][] lists = new int[fields.length][];
        for (int index : listIndexes) {
            lists[index] = EMPTY;
        }
        if (!readPlain(bytes, offset, offset + length, varints, lists)) {
            copy(standard.decode(bytes, offset, length), varints, lists);
        }
        try {
            return Flow.erase((Object) create.invokeExact(varints, lists));
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    /// Returns false if the input is not plain.
    private boolean readPlain(byte[] bytes, int offset, int end, long[] varints, int[][] lists) {
        VarintReader in = new VarintReader(bytes, offset);
        while (in.at < end) {
            int field = byTag[bytes[in.at++] & 0xff];
            long varint = in.next();
            if (field > 0) {
                varints[field - 1] = varint;
                continue;
            }
            if (field == 0 || varint <= 0 || varint > (long) end - in.at || lists[-field - 1].length > 0) {
                return false;
            }
            int listEnd = in.at + (int) varint;
            int[] list = new int[in.countBefore(listEnd)];
            NumberField.Kind kind = fields[-field - 1].kind();
            for (int i = 0; i < list.length; i++) {
                list[i] = (int) NumberField.Kind.fromVarint(kind, in.next());
            }
            if (in.at != listEnd) {
                return false;
            }
            lists[-field - 1] = list;
        }
        return in.at == end;
    }

    private void copy(Message message, long[] varints, int[][] lists) {
        for (int i = 0; i < fields.length; i++) {
            if (fields[i].isList()) {
                lists[i] = fields[i].listIn(message);
            } else {
                varints[i] = fields[i].varintIn(message);
            }
        }
    }

    /// A record's constructor and accessors can throw nothing checked.
    private static RuntimeException unchecked(Throwable thrown) {
        if (thrown instanceof Error error) {
            throw error;
        }
        return (RuntimeException) thrown;
    }
}
