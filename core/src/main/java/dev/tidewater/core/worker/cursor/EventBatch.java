package dev.tidewater.core.worker.cursor;

import dev.tidewater.api.Headers;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Slice;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Some of a reader's next records, parsed once and ordered by bin. It is itself the view of any one that
/// [LogRecord#isBare]. Of the others it knows only the offsets and bins.
final class EventBatch implements LogRecord {
    private static final int OFFSET = 0;
    private static final int GROUP = 1;
    private static final int BIN = 2;
    private static final int HASH = 3;
    private static final int KEY = 4;
    private static final int KEY_LENGTH = 5;
    private static final int VALUE = 6;
    private static final int VALUE_LENGTH = 7;
    private static final int WIDTH = 8;

    /// A thread has one batch at a time.
    private static final ThreadLocal<int[]> ROWS = ThreadLocal.withInitial(() -> new int[0]);

    /// What neighbouring records share.
    private static final class Group {
        final byte[] bytes;
        final long stampMs;
        final long timeMs;

        Group(LogRecord first, long timeMs) {
            this.bytes = first.key().array();
            this.stampMs = first.timestampMs();
            this.timeMs = timeMs;
        }
    }

    private final long firstOffset;
    private final int[] rows;
    private final List<Group> groups = new ArrayList<>();
    private final Slice key = new Slice();
    private final Slice value = new Slice();
    private int size;
    /// The one that was added or shown last.
    private Group group;

    private int row;

    /// @param before the record that its own follow, at the lane's time
    EventBatch(LogRecord before, long timeMs, int capacity) {
        firstOffset = before.offset();
        if (ROWS.get().length < capacity * WIDTH) {
            ROWS.set(new int[capacity * WIDTH]);
        }
        rows = ROWS.get();
        group = new Group(before, timeMs);
        groups.add(group);
    }

    int size() {
        return size;
    }

    /// Adds a record that cannot be shown.
    void addOpaque(LogRecord record, int bin) {
        int at = size++ * WIDTH;
        rows[at + OFFSET] = (int) (record.offset() - firstOffset);
        rows[at + BIN] = bin;
        rows[at + GROUP] = groups.size() - 1;
        rows[at + KEY_LENGTH] = 0;
        rows[at + VALUE_LENGTH] = 0;
    }

    /// Adds a bare record with a key, which counts at `timeMs`.
    @SuppressWarnings("ReferenceEquality")
    void add(LogRecord record, int bin, long timeMs) {
        Slice itsKey = record.key();
        Slice itsValue = record.value();
        if (itsKey.array() != group.bytes || record.timestampMs() != group.stampMs || timeMs != group.timeMs) {
            group = new Group(record, timeMs);
            groups.add(group);
        }
        int at = size * WIDTH;
        addOpaque(record, bin);
        rows[at + HASH] = record.keyHash();
        rows[at + KEY] = itsKey.offset();
        rows[at + KEY_LENGTH] = itsKey.length();
        rows[at + VALUE] = itsValue.offset();
        rows[at + VALUE_LENGTH] = itsValue.length();
    }

    /// The records' indexes by bin, and within a bin in the lane's order. Where bins outnumber the records,
    /// neighbouring bins count as one.
    int[] byBin(int bins) {
        int shift = Math.max(0, Integer.numberOfLeadingZeros(size) - Integer.numberOfLeadingZeros(bins));
        int[] starts = new int[(bins >> shift) + 2];
        for (int index = 0; index < size; index++) {
            starts[(binOf(index) >> shift) + 1]++;
        }
        for (int bin = 1; bin < starts.length; bin++) {
            starts[bin] += starts[bin - 1];
        }
        int[] order = new int[size];
        for (int index = 0; index < size; index++) {
            order[starts[binOf(index) >> shift]++] = index;
        }
        return order;
    }

    int binOf(int index) {
        return rows[index * WIDTH + BIN];
    }

    int keyHashOf(int index) {
        return rows[index * WIDTH + HASH];
    }

    /// Loads a record's ends into the processor's cache. The result means nothing.
    int touch(int index) {
        int at = index * WIDTH;
        byte[] bytes = groups.get(rows[at + GROUP]).bytes;
        return rows[at + VALUE_LENGTH] > 0
                ? bytes[rows[at + KEY]] + bytes[rows[at + VALUE] + rows[at + VALUE_LENGTH] - 1]
                : 0;
    }

    /// Goes to a record. Returns false if it has only its [#offset].
    boolean show(int index) {
        row = index * WIDTH;
        group = groups.get(rows[row + GROUP]);
        key.set(group.bytes, rows[row + KEY], rows[row + KEY_LENGTH]);
        value.set(group.bytes, rows[row + VALUE], rows[row + VALUE_LENGTH]);
        return key.length() > 0;
    }

    /// The lane's time at the record.
    long timeMs() {
        return group.timeMs;
    }

    @Override
    public long offset() {
        return firstOffset + rows[row + OFFSET];
    }

    @Override
    public long timestampMs() {
        return group.stampMs;
    }

    @Override
    public Slice key() {
        return key;
    }

    @Override
    public int keyHash() {
        return rows[row + HASH];
    }

    @Override
    public Slice value() {
        return value;
    }

    @Override
    public @Nullable Slice header(byte[] name) {
        return null;
    }

    @Override
    public Headers headers() {
        return Headers.NONE;
    }
}
