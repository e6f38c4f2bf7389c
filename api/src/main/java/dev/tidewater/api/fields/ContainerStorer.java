package dev.tidewater.api.fields;

import com.fasterxml.jackson.databind.JavaType;
import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Form;
import dev.tidewater.api.Nesting;
import dev.tidewater.internal.graph.Rules;
import java.lang.reflect.Constructor;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Stores a collection or a map: its [Arrangement], its size, and each element, or each key and value.
///
/// @param keyType of the elements or keys
/// @param values null for a collection
/// @param own makes the declared class, if no [Arrangement] can stand in for it
/// @param rules from the fourth on, it takes only [KnownContainers]
/// @param isBlind see [Storers#isBlind]
record ContainerStorer(
        Class<?> declared,
        Class<?> keyType,
        Slot keys,
        @Nullable Slot values,
        @Nullable Constructor<?> own,
        int rules,
        boolean isBlind)
        implements Storer {
    @SuppressWarnings("ArrayRecordComponent") // Never compared as a whole.
    private record Item(@Nullable Object key, byte[] bytes) {}

    static Storer of(JavaType type, Storers storers) {
        Class<?> raw = type.getRawClass();
        Constructor<?> own = null;
        if (!Arrangement.covers(raw)) {
            own = type.isAbstract() ? null : Instances.constructorOf(raw);
            if (own == null || hasOwnFields(raw)) {
                return new Unstorable(raw, "declare a List, Set, Map or Deque in its place, " + Storers.USE_MAPPED);
            }
        }
        JavaType keyType = type.isMapLikeType() ? type.getKeyType() : type.getContentType();
        Slot values = type.isMapLikeType() ? storers.slotFor(type.getContentType()) : null;
        return new ContainerStorer(
                raw, keyType.getRawClass(), storers.slotFor(keyType), values, own, storers.rules, storers.isBlind);
    }

    private static boolean hasOwnFields(Class<?> type) {
        return !Storers.isOfJdk(type)
                && (!ObjectStorer.instanceFields(type).isEmpty() || hasOwnFields(type.getSuperclass()));
    }

    private Arrangement arrangementOf(Object container) {
        Class<?> type = container.getClass();
        if (own == null ? Fields.altersAJdkClass(type) && !Arrangement.isStandIn(container) : type != declared) {
            throw Storers.notDeclared(container, declared);
        }
        if (rules < Rules.FOURTH) {
            return own == null ? Arrangement.of(container, keyType.isEnum()) : asItIs(Arrangement.isHashed(container));
        }
        Arrangement known = own == null
                ? KnownContainers.arrangementOf(container, keyType.isEnum())
                : KnownContainers.isRemade(container, own) ? asItIs(KnownContainers.isUnordered(container)) : null;
        if (known == null) {
            throw new IllegalArgumentException(
                    ("a %s cannot be stored, since it may have a bound or an order that would be lost:"
                                    + " use an ArrayList, ArrayDeque, PriorityQueue, or a hashed, linked or tree set or map")
                            .formatted(type.getName()));
        }
        return own == null && rules >= Rules.SIXTH ? Shielded.arrangementOf(container, known) : known;
    }

    /// For the declared class, which orders its items itself.
    private static Arrangement asItIs(boolean isUnordered) {
        return isUnordered ? Arrangement.NONE : Arrangement.INSERTED;
    }

    @Override
    public void write(Object container, ByteWriter out, int depth) {
        int inside = Nesting.inside(depth);
        Arrangement arrangement = arrangementOf(container);
        Collection<?> items = values == null ? (Collection<?>) container : ((Map<?, ?>) container).entrySet();
        out.putByte(isBlind && arrangement == Arrangement.NONE ? Arrangement.INSERTED.tag : arrangement.tag);
        out.putVarint(items.size());
        List<Item> unordered = new ArrayList<>();
        for (Object item : items) {
            int from = out.length();
            Object key = values == null ? item : ((Map.Entry<?, ?>) item).getKey();
            keys.write(key, out, inside);
            if (values != null) {
                values.write(((Map.Entry<?, ?>) item).getValue(), out, inside);
            }
            if (arrangement == Arrangement.NONE) {
                unordered.add(new Item(key, Arrays.copyOfRange(out.array(), from, out.length())));
                out.truncate(from);
            }
        }
        unordered.sort(order());
        unordered.forEach(item -> out.putBytes(item.bytes));
    }

    /// Text, numbers, times and constants are in their natural order. Bytes decide all else.
    @SuppressWarnings({"unchecked", "rawtypes"})
    private Comparator<Item> order() {
        Comparator<Item> byBytes = (one, other) -> Arrays.compareUnsigned(one.bytes, other.bytes);
        boolean isNatural =
                keyType.isEnum() || (Scalar.of(keyType) != null && Comparable.class.isAssignableFrom(keyType));
        Comparator natural = Comparator.nullsFirst(Comparator.<String>naturalOrder());
        Comparator<Item> byKey = (one, other) -> natural.compare(one.key, other.key);
        return isNatural ? byKey.thenComparing(byBytes) : byBytes;
    }

    @Override
    @SuppressWarnings("unchecked")
    public Object read(ByteBuffer in, int depth) {
        int inside = Nesting.inside(depth);
        Arrangement arrangement = Arrangement.tagged(in.get());
        int count = Wire.count(in);
        if (values == null) {
            var collection = own == null
                    ? arrangement.newCollection(keyType)
                    : (Collection<@Nullable Object>) Instances.make(own);
            collection.clear();
            for (int i = 0; i < count; i++) {
                if (arrangement == Arrangement.PREPENDED && collection instanceof SequencedSet<@Nullable Object> set) {
                    set.addLast(keys.read(in, inside));
                } else {
                    collection.add(keys.read(in, inside));
                }
            }
            return arrangement == Arrangement.IGNORING_CASE
                    ? Collections.unmodifiableSequencedSet((SequencedSet<?>) collection)
                    : collection;
        }
        var map = own == null
                ? arrangement.newMap(keyType)
                : (Map<@Nullable Object, @Nullable Object>) Instances.make(own);
        map.clear();
        for (int i = 0; i < count; i++) {
            if (arrangement == Arrangement.PREPENDED
                    && map instanceof SequencedMap<@Nullable Object, @Nullable Object> sequenced) {
                sequenced.putLast(keys.read(in, inside), values.read(in, inside));
            } else {
                map.put(keys.read(in, inside), values.read(in, inside));
            }
        }
        return arrangement == Arrangement.IGNORING_CASE
                ? Collections.unmodifiableSequencedMap((SequencedMap<?, ?>) map)
                : map;
    }

    @Override
    public boolean isFaithful(Set<Slot> seen) {
        return own == null
                && (List.class.isAssignableFrom(declared) || declared == ArrayDeque.class)
                && keys.isFaithful(seen);
    }

    @Override
    public Form form(Set<String> seen) {
        String kind = declared.getSimpleName();
        if (own != null && !seen.add("stored." + declared.getName()) && !Storers.isOfJdk(declared)) {
            return Form.repeat("stored." + declared.getName());
        }
        Form form = values == null
                ? Form.around(kind, keys.form(seen))
                : Form.of(kind, Map.of("key", keys.form(seen), "value", values.form(seen)));
        return own == null || Storers.isOfJdk(declared)
                ? form
                : Form.named("stored." + declared.getName(), kind, form.parts());
    }
}
