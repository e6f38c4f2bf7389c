package dev.tidewater.internal.table;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import dev.tidewater.api.SharedTable;
import dev.tidewater.internal.graph.Graph;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// Gathers the changes that lead to a table's next version, and holds the table to its limits.
public final class TableDraft {
    public static final String TOO_LARGE = "it has more than " + Graph.MAX_RECORD_BYTES + " bytes";
    public static final String FULL = "the table would have more than " + (SharedTable.MAX_BYTES >> 20) + " MiB";

    private final Rows base;
    private final SortedMap<byte[], Row> changes = new TreeMap<>(Arrays::compareUnsigned);
    private final long mostBytes;
    private final boolean hasJsonKeys;
    private long bytes;

    /// By their plain spellings, the keys that may have rows. It is made for the first change.
    private @Nullable Map<ByteBuffer, List<byte[]>> spellings;

    public TableDraft(Rows base) {
        this(base, SharedTable.MAX_BYTES, false);
    }

    /// With more room, for a caller that asks whether it [#fits] once it has put all changes.
    ///
    /// @param hasJsonKeys whether a change replaces its key's row under any spelling; see [JsonKeys]
    public TableDraft(Rows base, long mostBytes, boolean hasJsonKeys) {
        this.hasJsonKeys = hasJsonKeys;
        this.mostBytes = mostBytes;
        this.base = base;
        this.bytes = base.bytes();
    }

    /// Sets a row, or deletes it if the value is null. Returns why it has refused to, or null.
    public @Nullable String put(byte @Nullable [] key, byte @Nullable [] value) {
        if (key == null || key.length == 0) {
            return "its key is null or empty";
        }
        Row change = new Row(key, value);
        if (change.bytes() - SharedTable.ROW_BYTES > Graph.MAX_RECORD_BYTES) {
            return TOO_LARGE;
        }
        List<byte[]> replaced = hasJsonKeys ? spellingsOf(change) : List.of(key);
        long after = bytes + change.bytes();
        for (byte[] old : replaced) {
            after -= changes.getOrDefault(old, original(old)).bytes();
        }
        if (after > mostBytes) {
            return FULL;
        }
        bytes = after;
        if (hasJsonKeys) {
            replaced.forEach(old -> set(new Row(old, null)));
            spellings().compute(ByteBuffer.wrap(change.plainKey()), (_, _) -> value == null ? null : List.of(key));
        }
        set(change);
        return null;
    }

    private Row original(byte[] key) {
        int index = base.indexOf(key);
        return index < 0 ? new Row(key, null) : base.all().get(index);
    }

    private void set(Row change) {
        if (Arrays.equals(change.value(), original(change.key()).value())) {
            changes.remove(change.key());
        } else {
            changes.put(change.key(), change);
        }
    }

    private List<byte[]> spellingsOf(Row change) {
        return spellings().getOrDefault(ByteBuffer.wrap(change.plainKey()), List.of());
    }

    private Map<ByteBuffer, List<byte[]>> spellings() {
        if (spellings == null) {
            spellings = base.all().stream()
                    .collect(groupingBy(
                            row -> ByteBuffer.wrap(row.plainKey()), HashMap::new, mapping(Row::key, toList())));
        }
        return spellings;
    }

    public boolean fits() {
        return bytes <= SharedTable.MAX_BYTES;
    }

    /// As [Rows#with] takes them.
    public List<Row> changes() {
        return List.copyOf(changes.values());
    }

    public Rows rows() {
        return base.with(changes());
    }
}
