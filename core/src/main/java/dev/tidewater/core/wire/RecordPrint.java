package dev.tidewater.core.wire;

import dev.tidewater.core.log.LogRecord;
import java.util.Arrays;

/// What a record has in common with its copies.
///
/// @param whole a hash of its key and value, or 0 if it has no key
/// @param value a hash of its value alone, or 0 for a copy without a key
public record RecordPrint(int whole, int value) {
    /// Matches any record.
    public static final RecordPrint UNKNOWN = new RecordPrint(0, 0);

    /// The copy of a record that is too large has no key, and only a part of the value.
    public static RecordPrint of(LogRecord record, boolean isCopy) {
        int whole = record.key().length() <= 0
                ? 0
                : Arrays.deepHashCode(
                        new byte[][] {record.key().toArray(), record.value().toArray()});
        return new RecordPrint(
                whole, isCopy && whole == 0 ? 0 : Arrays.hashCode(record.value().toArray()));
    }

    public boolean mayBeCopyOf(RecordPrint original, boolean hasOtherKey) {
        return hasOtherKey ? mayMatch(value, original.value) : mayMatch(whole, original.whole);
    }

    private static boolean mayMatch(int one, int other) {
        return one == 0 || other == 0 || one == other;
    }
}
