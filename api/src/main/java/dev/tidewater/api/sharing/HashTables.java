package dev.tidewater.api.sharing;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Spliterator;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// The order of a `HashMap` or `HashSet` follows from its capacity, which a clone does not keep. The JDK tells that
/// only to serialization.
final class HashTables extends ObjectOutputStream {
    /// What a concurrent map that has no table yet gets by default.
    private static final int FIRST_SLOTS = 16;

    private final ByteArrayOutputStream written;
    private boolean hasBegun;
    private int capacity = -1;
    private float loadFactor;

    private HashTables(ByteArrayOutputStream written) throws IOException {
        super(written);
        this.written = written;
        enableReplaceObject(true);
    }

    /// Makes empty ones with the capacity and load factor that this has now. Null for any other class.
    static @Nullable Supplier<Object> blanksLike(Object object) {
        boolean isMap = object.getClass() == HashMap.class;
        if (!isMap && object.getClass() != HashSet.class) {
            return null;
        }
        try (HashTables form = new HashTables(new ByteArrayOutputStream())) {
            form.writeObject(object);
            int capacity = form.capacity;
            float loadFactor = form.loadFactor;
            return () -> isMap ? new HashMap<>(capacity, loadFactor) : new HashSet<>(capacity, loadFactor);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /// The same for concurrent maps and their sets too, which the sixth rules added.
    static @Nullable Supplier<Object> exactBlanksLike(Object object) {
        if (object instanceof ConcurrentHashMap.KeySetView<?, ?> set && set.getMappedValue() != null) {
            int entries = entriesFilling(set.spliterator());
            return () -> ConcurrentHashMap.newKeySet(entries);
        }
        if (object instanceof ConcurrentHashMap<?, ?> map && map.getClass() == ConcurrentHashMap.class) {
            int entries = entriesFilling(map.keySet().spliterator());
            return () -> new ConcurrentHashMap<>(entries);
        }
        return blanksLike(object);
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
    protected @Nullable Object replaceObject(Object next) {
        Object kept = hasBegun ? null : next;
        hasBegun = true;
        return kept;
    }

    /// The capacity comes first. A map has just written its two fields, the load factor and a threshold.
    @Override
    public void writeInt(int value) throws IOException {
        if (capacity < 0) {
            capacity = value;
            flush();
            loadFactor = ByteBuffer.wrap(written.toByteArray()).getFloat(written.size() - Float.BYTES - Integer.BYTES);
        }
    }

    /// A set writes its load factor after the capacity.
    @Override
    public void writeFloat(float value) {
        loadFactor = value;
    }
}
