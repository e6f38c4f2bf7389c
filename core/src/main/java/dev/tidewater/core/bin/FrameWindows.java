package dev.tidewater.core.bin;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.bin.WindowTable.Window;
import dev.tidewater.core.log.Slice;
import dev.tidewater.internal.guard.Guard;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// A key's rows of [WindowTables] as one input sees them: the bin's, under the input's own changes, which wait for
/// [#commit].
final class FrameWindows {
    /// Every checkpoint holds every row, but only the cells that have changed. So a window that stays open for longer
    /// than this gets a row only while that takes about what its timer would, which every checkpoint holds too.
    private static final long LONG_LIFE_MS = 5 * 60_000;

    private static final int LONGEST_LONG_LIVED_TOTAL = 48;

    private static final class Change {
        Window window;
        /// Whether it may have a row.
        boolean isApart;
        /// Null for a window that this input opens.
        @Nullable
        WindowTable table;

        int row;
        /// Of its total, among the [#written] bytes.
        int from;

        int end;

        Change(Window window) {
            this.window = window;
        }

        boolean isOf(int node, long startMs) {
            return window.startMs() == startMs && window.node() == node;
        }
    }

    /// Takes each new total.
    final ByteWriter written = new ByteWriter();

    final RowPrefetcher prefetcher = new RowPrefetcher();

    private final ChangeRoom room;
    private final Slice key;
    private final Slice total = new Slice();
    private Change[] changes = {};
    private int count;
    /// Of the changes, once there are more than a few.
    private @Nullable HashChains index;
    /// The change for the window that was last looked for. It is [#count] if that has none yet.
    private int current;

    /// @param key views each input's in turn
    FrameWindows(Guard guard, Slice key) {
        this.room = new ChangeRoom(guard);
        this.key = key;
    }

    void begin() {
        count = 0;
        if (index != null) {
            index = null;
        }
        room.begin();
        written.truncate(0);
    }

    /// Gives back the memory that it has grown to.
    void release() {
        count = 0;
        index = null;
        changes = new Change[0];
        written.release();
    }

    /// See [Buffers].
    void trim() {
        if (changes.length > Buffers.KEPT_ITEMS || written.array().length > Buffers.KEPT_BYTES) {
            release();
        }
        Buffers.trim(total);
        prefetcher.trim();
    }

    /// The total of the key's window that closes after `nowMs`, or null if that has no row.
    @Nullable
    Slice find(WindowTables tables, int keyHash, int node, long startMs, long nowMs) {
        current = placeOf(node, startMs);
        if (current < count) {
            return totalOf(changes[current]);
        }
        long seed = WindowIndex.seed(node, startMs);
        prefetcher.onSought(count, seed);
        int hash = WindowIndex.hash(keyHash, seed);
        int place = tables.index.find(hash, key, node, startMs, nowMs);
        if (place == WindowIndex.NOWHERE) {
            return null;
        }
        WindowTable table = tables.index.tableOf(place);
        prepare(table.window, table).row = WindowIndex.rowOf(place);
        return table.total(WindowIndex.rowOf(place), total);
    }

    /// The place of a window's change, or [#count] if it has none.
    private int placeOf(int node, long startMs) {
        if (count <= FrameCells.FEW_WRITES) {
            int at = 0;
            while (at < count && !changes[at].isOf(node, startMs)) {
                at++;
            }
            return at;
        }
        index = index == null ? new HashChains() : index;
        while (index.size() < count) {
            Window window = changes[index.size()].window;
            index.add(WindowIndex.hash(0, window.node(), window.startMs()));
        }
        for (int at = index.last(WindowIndex.hash(0, node, startMs)); at != HashChains.NONE; at = index.before(at)) {
            if (changes[at].isOf(node, startMs)) {
                return at;
            }
        }
        return count;
    }

    @SuppressWarnings("ReferenceEquality")
    private Change prepare(Window window, @Nullable WindowTable table) {
        if (count == changes.length) {
            changes = Arrays.copyOf(changes, Math.max(4, 2 * count));
            Arrays.setAll(changes, i -> i < count ? changes[i] : new Change(window));
        }
        Change change = changes[count];
        if (table == null || change.table != table) { // Storing a reference costs far more than loading one.
            change.window = window;
            change.table = table;
        }
        return change;
    }

    /// Opens the window that [#find] has just missed. Its total starts at `from` in the written bytes.
    ///
    /// @param isApart whether no keyed function reads its result
    void open(Window window, boolean isApart, int from) {
        prepare(window, null).isApart = isApart;
        update(from);
    }

    /// The same for the one that it has just found.
    void update(int from) {
        changes[current].from = from;
        changes[current].end = written.length();
        count = Math.max(count, current + 1);
        if (room.isFull(count, written.length())) {
            dropReplaced();
        }
    }

    private void dropReplaced() {
        byte[] all = Arrays.copyOf(written.array(), written.length());
        written.truncate(0);
        for (int i = 0; i < count; i++) {
            Change change = changes[i];
            int at = written.length();
            written.putBytes(all, change.from, change.end - change.from);
            change.from = at;
            change.end = written.length();
        }
        room.judge(count, written.length());
    }

    void commit(Bin bin, long nowMs) {
        for (int i = 0; i < count; i++) {
            Change change = changes[i];
            WindowTable table = change.table;
            totalOf(change);
            if (table == null) {
                keep(bin, change.window, change.isApart && isWorthRow(change.window, nowMs), 0);
            } else if (!table.update(change.row, total)) {
                bin.windows.remove(table, change.row);
                keep(bin, change.window, isWorthRow(change.window, nowMs), 1 + total.length() / 2);
            }
        }
    }

    private void keep(Bin bin, Window window, boolean wantsRow, int spareBytes) {
        if (!wantsRow || !bin.windows.add(window, key, total, spareBytes)) {
            bin.keepInCell(window, key, total);
        }
    }

    private boolean isWorthRow(Window window, long nowMs) {
        return total.length() <= LONGEST_LONG_LIVED_TOTAL || window.closingMs() - nowMs <= LONG_LIFE_MS;
    }

    private Slice totalOf(Change change) {
        return total.set(written.array(), change.from, change.end - change.from);
    }
}
