package dev.tidewater.internal.table;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.SharedTable;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// One key of a shared table with its value, or with null for its deletion. Versions share the rows that they have in
/// common, so each is decoded once. Nobody changes its arrays.
public final class Row {
    static final Comparator<Row> BY_KEY = (one, other) -> Arrays.compareUnsigned(one.key, other.key);

    /// What one declaration's codecs make of a row.
    ///
    /// @param entry null if they cannot read it
    /// @param key what it is looked up by, or null if they cannot even read its key
    /// @param flaw why they cannot read it, or else null
    record Decoded(
            DeclaredTable<?, ?> table,
            Map.@Nullable Entry<?, ?> entry,
            @Nullable Object key,
            @Nullable String flaw) {}

    private final byte[] key;
    private final byte @Nullable [] value;

    /// Two versions of a job run side by side during an upgrade.
    private volatile List<Decoded> decoded = List.of();

    private volatile byte @Nullable [] plainKey;

    public Row(byte[] key, byte @Nullable [] value) {
        this.key = key;
        this.value = value;
    }

    public byte[] key() {
        return key;
    }

    public byte @Nullable [] value() {
        return value;
    }

    /// See [JsonKeys#plain].
    byte[] plainKey() {
        byte[] plain = plainKey;
        if (plain == null) {
            plain = JsonKeys.plain(key);
            plainKey = Arrays.equals(plain, key) ? key : plain;
        }
        return plain;
    }

    /// What it counts as towards [SharedTable#MAX_BYTES].
    long bytes() {
        return value == null ? 0 : (long) key.length + value.length + SharedTable.ROW_BYTES;
    }

    Decoded decodedBy(DeclaredTable<?, ?> table) {
        List<Decoded> known = decoded;
        for (Decoded each : known) {
            if (each.table.equals(table)) {
                return each;
            }
        }
        Decoded fresh = table.decode(key, requireNonNull(value));
        decoded = known.isEmpty() ? List.of(fresh) : List.of(fresh, known.getFirst());
        return fresh;
    }
}
