package dev.tidewater.internal.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidewater.api.ByteWriter;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// A table's rows as a job sees them. A read that would meet a row which the job's codecs cannot read throws. Before
/// the sixth rules, such rows are left out instead.
///
/// Rows are kept by their keys' bytes, as Kafka compacts them. So a key that is spelled in two ways may have two rows,
/// and if they differ, it counts as unreadable.
final class RowMap<K, V> extends AbstractMap<K, V> {
    private final DeclaredTable<K, V> table;
    private final Rows rows;
    private final Map<K, V> entries;
    private final @Nullable String flaw;

    /// The flaws of the unreadable rows, by their keys if those can be read.
    private final Map<Object, String> unreadable = new HashMap<>();

    /// The rows whose keys have no `equals` to find them by. An unreadable one has null.
    private final Map<DeclaredTable.Written, @Nullable V> byBytes = new HashMap<>();

    @SuppressWarnings("unchecked")
    RowMap(DeclaredTable<K, V> table, Rows rows) {
        this.table = table;
        this.rows = rows;
        Map<K, V> readable = LinkedHashMap.newLinkedHashMap(rows.all().size());
        List<String> flaws = new ArrayList<>();
        Map<Object, Row> firsts = new HashMap<>();
        for (Row row : rows.all()) {
            Row.Decoded decoded = row.decodedBy(table);
            Object key = decoded.key();
            Map.Entry<K, V> entry = (Map.Entry<K, V>) decoded.entry();
            Row twin = key == null || table.hidesUnreadableRows() ? null : firsts.putIfAbsent(key, row);
            if (key instanceof DeclaredTable.Written written) {
                byBytes.put(written, entry == null ? null : entry.getValue());
            }
            if (entry == null || (twin != null && !Arrays.equals(twin.value(), row.value()))) {
                flaws.add(entry == null ? requireNonNull(decoded.flaw()) : spelledTwice(requireNonNull(twin), row));
                if (key != null) {
                    unreadable.put(key, flaws.getLast());
                }
            } else if (twin == null) {
                readable.put(entry.getKey(), entry.getValue());
            }
        }
        entries = Collections.unmodifiableMap(readable);
        flaw = flaws.isEmpty()
                ? null
                : "the job %s the rows of shared table '%s' that it cannot read, %d in all. Replace or delete them. One is %s"
                        .formatted(
                                table.hidesUnreadableRows() ? "goes without" : "rejects the inputs that need",
                                table.topic(),
                                flaws.size(),
                                flaws.getFirst());
    }

    private static String spelledTwice(Row one, Row other) {
        return "'%.100s': the same key has another row as '%.100s'"
                .formatted(new String(one.key(), UTF_8), new String(other.key(), UTF_8));
    }

    /// Takes the flaw of a row that a read has met, or null if it has none.
    private void demandReadable(@Nullable String found) {
        if (found != null && !table.hidesUnreadableRows()) {
            throw new IllegalStateException(
                    "a row of shared table '%s' cannot be read: %s".formatted(table.topic(), found));
        }
    }

    @Nullable
    String flaw() {
        return flaw;
    }

    @Override
    @SuppressWarnings("unchecked")
    public @Nullable V get(Object key) {
        if (key != null && !byBytes.isEmpty() && (flaw != null || !entries.containsKey(key))) {
            DeclaredTable.Written written = table.written((K) key);
            if (byBytes.containsKey(written)) {
                demandReadable(unreadable.get(written));
                return byBytes.get(written);
            }
        }
        if (!(key instanceof byte[])) {
            if (flaw != null) {
                demandReadable(unreadable.get(key));
            }
            return entries.get(key);
        }
        // An array equals only itself.
        ByteWriter encoded = new ByteWriter();
        table.keyCodec().encode((K) key, encoded);
        int index = rows.indexOf(encoded.toArray());
        if (index < 0) {
            return null;
        }
        Row.Decoded decoded = rows.all().get(index).decodedBy(table);
        demandReadable(decoded.flaw());
        Map.Entry<?, ?> entry = decoded.entry();
        return entry == null ? null : (V) entry.getValue();
    }

    @Override
    public boolean containsKey(Object key) {
        return get(key) != null;
    }

    @Override
    public Set<Entry<K, V>> entrySet() {
        demandReadable(flaw);
        return entries.entrySet();
    }
}
