package dev.tidewater.api.table;

import dev.tidewater.api.SharedTable;
import dev.tidewater.api.graph.Graph;
import java.util.Arrays;
import java.util.List;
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
    private long bytes;

    public TableDraft(Rows base) {
        this(base, SharedTable.MAX_BYTES);
    }

    /// With more room, for a caller that asks whether it [#fits] once it has put all changes.
    public TableDraft(Rows base, long mostBytes) {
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
        int index = base.indexOf(key);
        Row original = index < 0 ? new Row(key, null) : base.all().get(index);
        long after =
                bytes + change.bytes() - changes.getOrDefault(key, original).bytes();
        if (after > mostBytes) {
            return FULL;
        }
        bytes = after;
        if (Arrays.equals(value, original.value())) {
            changes.remove(key);
        } else {
            changes.put(key, change);
        }
        return null;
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
