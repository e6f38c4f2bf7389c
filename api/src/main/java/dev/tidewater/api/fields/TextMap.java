package dev.tidewater.api.fields;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.AbstractSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.apache.avro.util.Utf8;
import org.jspecify.annotations.Nullable;

/// Stands in for a `HashMap` that Avro has read or copied, and takes a `String` and a `Utf8` with one text for the same
/// key.
///
/// It begins in that map's order, and is stored as that would be. It is linked, so that a clone keeps the order.
public final class TextMap extends LinkedHashMap<@Nullable Object, @Nullable Object> {
    /// The JDK's view would remove a key without asking its map.
    private final class Keys extends AbstractSet<@Nullable Object> {
        @Override
        public Iterator<@Nullable Object> iterator() {
            return sequencedKeySet().iterator();
        }

        @Override
        public int size() {
            return TextMap.this.size();
        }

        @Override
        public boolean contains(@Nullable Object key) {
            return containsKey(key);
        }

        @Override
        public boolean remove(@Nullable Object key) {
            boolean isHeld = containsKey(key);
            TextMap.this.remove(key);
            return isHeld;
        }
    }

    public TextMap(Map<?, ?> read) {
        super(read);
    }

    /// Takes the place of a value that Avro has copied, if that is a map. A job's loader has Avro call this.
    public static @Nullable Object forCopy(@Nullable Object copy) {
        return copy != null && copy.getClass() == HashMap.class ? new TextMap((Map<?, ?>) copy) : copy;
    }

    /// The key with this one's text, or else this one.
    private @Nullable Object asHeld(@Nullable Object key) {
        if (!(key instanceof CharSequence) || super.containsKey(key)) {
            return key;
        }
        String text = key.toString();
        if (super.containsKey(text)) {
            return text;
        }
        Utf8 bytes = new Utf8(text.getBytes(UTF_8));
        // Half of a surrogate pair has the bytes of a question mark.
        return super.containsKey(bytes) && bytes.toString().equals(text) ? bytes : key;
    }

    @Override
    public Set<@Nullable Object> keySet() {
        return new Keys();
    }

    @Override
    public boolean containsKey(@Nullable Object key) {
        return super.containsKey(asHeld(key));
    }

    @Override
    public @Nullable Object get(@Nullable Object key) {
        return super.get(asHeld(key));
    }

    @Override
    public @Nullable Object getOrDefault(@Nullable Object key, @Nullable Object otherwise) {
        return super.getOrDefault(asHeld(key), otherwise);
    }

    @Override
    public @Nullable Object put(@Nullable Object key, @Nullable Object value) {
        return super.put(asHeld(key), value);
    }

    @Override
    public @Nullable Object putIfAbsent(@Nullable Object key, @Nullable Object value) {
        return super.putIfAbsent(asHeld(key), value);
    }

    @Override
    public @Nullable Object replace(@Nullable Object key, @Nullable Object value) {
        return super.replace(asHeld(key), value);
    }

    @Override
    public boolean replace(@Nullable Object key, @Nullable Object former, @Nullable Object value) {
        return super.replace(asHeld(key), former, value);
    }

    @Override
    public @Nullable Object remove(@Nullable Object key) {
        return super.remove(asHeld(key));
    }

    @Override
    public boolean remove(@Nullable Object key, @Nullable Object value) {
        return super.remove(asHeld(key), value);
    }

    @Override
    public @Nullable Object computeIfAbsent(@Nullable Object key, Function<? super @Nullable Object, ?> make) {
        return super.computeIfAbsent(asHeld(key), make);
    }

    @Override
    public @Nullable Object computeIfPresent(
            @Nullable Object key, BiFunction<? super @Nullable Object, ? super @Nullable Object, ?> change) {
        return super.computeIfPresent(asHeld(key), change);
    }

    @Override
    public @Nullable Object compute(
            @Nullable Object key, BiFunction<? super @Nullable Object, ? super @Nullable Object, ?> change) {
        return super.compute(asHeld(key), change);
    }

    @Override
    public @Nullable Object merge(
            @Nullable Object key, Object value, BiFunction<? super Object, ? super Object, ?> change) {
        return super.merge(asHeld(key), value, change);
    }

    @Override
    public void putAll(Map<?, ?> entries) {
        entries.forEach(this::put);
    }
}
