package dev.tidewater.internal.sharing;

import dev.tidewater.api.fields.Instances;
import dev.tidewater.internal.graph.Rules;
import java.io.ByteArrayOutputStream;
import java.io.Externalizable;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Constructor;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Hashtable;
import java.util.Spliterator;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// The order of a hash table follows from its capacity, which a clone does not keep. The JDK tells that only to
/// serialization.
final class HashTables extends ObjectOutputStream {
    /// What a concurrent map that has no table yet gets by default.
    private static final int FIRST_SLOTS = 16;

    private static final ClassValue<Constructor<?>> CONSTRUCTORS = new ClassValue<>() {
        @Override
        protected Constructor<?> computeValue(Class<?> type) {
            return Instances.blankConstructorOf(type, Anatomies.baseOf(type), int.class, float.class);
        }
    };

    /// Ends the writing before a subclass's code has its turn.
    private static final class Enough extends RuntimeException {
        Enough() {
            super(null, null, false, false);
        }
    }

    private final ByteArrayOutputStream written;
    private final Object table;
    private int capacity = -1;
    private float loadFactor;

    private HashTables(ByteArrayOutputStream written, Object table) throws IOException {
        super(written);
        this.written = written;
        this.table = table;
        enableReplaceObject(true);
    }

    /// Makes empty ones with the capacity and load factor that this has now. Null for any other class.
    ///
    /// The sixth rules added concurrent maps and their sets, and the seventh `Hashtable` and the subclasses. Those
    /// also refuse to copy a `WeakHashMap`, which tells nothing of its table.
    static @Nullable Supplier<Object> blanksLike(Object object, int rules) {
        if (rules >= Rules.SIXTH) {
            if (object instanceof ConcurrentHashMap.KeySetView<?, ?> set && set.getMappedValue() != null) {
                int entries = entriesFilling(set.spliterator());
                return () -> ConcurrentHashMap.newKeySet(entries);
            }
            if (object instanceof ConcurrentHashMap<?, ?> map && map.getClass() == ConcurrentHashMap.class) {
                int entries = entriesFilling(map.keySet().spliterator());
                return () -> new ConcurrentHashMap<>(entries);
            }
        }
        if (rules >= Rules.SEVENTH && object instanceof WeakHashMap) {
            return () -> {
                throw new IllegalArgumentException("a copy of a WeakHashMap would iterate in another order");
            };
        }
        Class<?> type = object.getClass();
        Class<?> base = Anatomies.baseOf(type);
        boolean isKnown = rules >= Rules.SEVENTH
                ? base == HashMap.class || base == HashSet.class || base == Hashtable.class
                : type == HashMap.class || type == HashSet.class;
        return isKnown && !(object instanceof Externalizable) ? blanksBySerialForm(object) : null;
    }

    /// Null if a subclass has something else written in its place.
    private static @Nullable Supplier<Object> blanksBySerialForm(Object object) {
        try (HashTables form = new HashTables(new ByteArrayOutputStream(), object)) {
            try {
                form.writeObject(object);
                return null;
            } catch (Enough _) {
                Constructor<?> constructor = CONSTRUCTORS.get(object.getClass());
                int capacity = form.capacity;
                float loadFactor = form.loadFactor;
                return () -> Instances.make(constructor, capacity, loadFactor);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /// For how many entries a concurrent map gets a table like that of these keys. Each split halves that table.
    private static int entriesFilling(Spliterator<?> keys) {
        int slots = 1;
        while (keys.trySplit() != null) {
            slots *= 2;
        }
        return (slots == 1 ? FIRST_SLOTS : slots) / 2;
    }

    /// Leaves the contents out.
    @Override
    @SuppressWarnings("ReferenceEquality")
    protected @Nullable Object replaceObject(Object next) {
        return next == table ? next : null;
    }

    /// The capacity comes first. A map has just written its two fields, the load factor and a threshold.
    @Override
    public void writeInt(int value) throws IOException {
        if (capacity >= 0) {
            throw new Enough();
        }
        capacity = value;
        flush();
        loadFactor = ByteBuffer.wrap(written.toByteArray()).getFloat(written.size() - Float.BYTES - Integer.BYTES);
    }

    /// A set writes its load factor after the capacity.
    @Override
    public void writeFloat(float value) {
        loadFactor = value;
    }
}
