package dev.tidewater.core.bin;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.bin.WindowTable.Window;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.wire.ByteReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A bin's open fixed windows, as rows of [WindowTable]s. They have no cells and no timers.
///
/// A table is sealed when the bin's time reaches its closing time: no later input finds its rows, so they can close at
/// any pace. They do so in the order that their timers would have. The heap that they take is lent by a budget, and a
/// window that gets no row is kept in a cell. See `journal/window-tables.md`.
public final class WindowTables {
    private static final int TABLE_OVERHEAD_BYTES = 240;

    /// Takes a window that there is no room for.
    public interface Overflow {
        void keep(Window window, Slice key, Slice total);
    }

    final WindowIndex index = new WindowIndex();
    private final AgendaBudget budget;
    private final TreeSet<WindowTable> unsorted = new TreeSet<>(WindowTable::compareClosing);
    /// The tables that have begun to close, which have one closing time. The [#first] is kept apart, so that its head
    /// can change.
    private final PriorityQueue<WindowTable> closing = new PriorityQueue<>(1, WindowTable::compareHead);

    private @Nullable WindowTable first;
    /// The table that nearly all new rows go to.
    private @Nullable WindowTable filling;

    private long nextTurn = Turn.NEVER;
    private int rows;
    private long borrowedBytes;

    WindowTables(AgendaBudget budget) {
        this.budget = budget;
    }

    /// See [Bin#touch].
    long touch(int depth) {
        return index.touch(depth - 1) + (filling == null ? 0 : filling.touch(depth - 1));
    }

    int rows() {
        return rows;
    }

    /// The [Turn] of the first row.
    long nextTurn() {
        return nextTurn;
    }

    /// Its closing time, or [Long#MAX_VALUE].
    long nextMs() {
        return Turn.timeMs(nextTurn);
    }

    boolean isEmpty() {
        return nextTurn == Turn.NEVER;
    }

    /// Adds a row, whose total may grow by `spareBytes`. Returns false if there is no room for it.
    boolean add(Window window, Slice key, Slice total, int spareBytes) {
        int hash =
                WindowIndex.hash(KeyHash.of(key.array(), key.offset(), key.length()), window.node(), window.startMs());
        if (key.length() > WindowTable.LONGEST_KEY
                || total.length() > WindowTable.LONGEST_TOTAL
                || !index.makeRoom(hash)) {
            return false;
        }
        int room = Math.min(total.length() + spareBytes, WindowTable.LONGEST_TOTAL);
        WindowTable table = tableFor(window, WindowTable.rowBytes(key, room));
        if (table == null) {
            return false;
        }
        index.add(hash, table, table.add(key, total, room));
        index.onGrown(table);
        rows++;
        if (filling == null || table.size() > 1) {
            filling = table;
        }
        return true;
    }

    /// A table that has been lent the room for a row, or null.
    private @Nullable WindowTable tableFor(Window window, int rowBytes) {
        WindowTable table = filling;
        int part = 0;
        if (table == null || !table.window.equals(window) || !table.canTake(rowBytes)) {
            WindowTable last = unsorted.floor(new WindowTable(window, Integer.MAX_VALUE));
            table = last != null && last.window.equals(window) ? last : null;
            part = table == null ? 0 : table.part + 1;
        }
        if (table != null && table.canTake(rowBytes)) {
            return borrow(table.growthFor(rowBytes) + WindowIndex.BYTES_PER_ROW) ? table : null;
        }
        if (!borrow(TABLE_OVERHEAD_BYTES + rowBytes + WindowIndex.BYTES_PER_ROW)) {
            return null;
        }
        table = new WindowTable(window, part);
        unsorted.add(table);
        index.add(table);
        nextTurn = Math.min(nextTurn, Turn.ofTimers(window.closingMs()));
        return table;
    }

    private boolean borrow(int bytes) {
        boolean isLent = budget.lend(bytes);
        borrowedBytes += isLent ? bytes : 0;
        return isLent;
    }

    private void repay(long bytes) {
        budget.takeBack(bytes);
        borrowedBytes -= bytes;
    }

    /// Gives back all that it has borrowed.
    void repay() {
        repay(borrowedBytes);
    }

    /// Removes a row that has not closed. Its table stays until its closing time, even if it is empty.
    void remove(WindowTable table, int row) {
        table.remove(row);
        onRemoved(1);
    }

    /// Removes some keys' rows, of which none may be due. Returns how many rows it looked at.
    int removeIf(Predicate<Slice> keys) {
        int seen = rows;
        Slice key = new Slice();
        for (WindowTable table : unsorted) {
            for (int row = table.firstRow(); row >= 0; row = table.rowAfter(row)) {
                if (keys.test(table.key(row, key))) {
                    remove(table, row);
                }
            }
            table.wipeRemoved(keys);
        }
        return seen;
    }

    private void onRemoved(int count) {
        rows -= count;
        repay((long) count * WindowIndex.BYTES_PER_ROW);
    }

    /// Whether the rows for [#nextTurn] are few.
    boolean isNextSparse() {
        int count = 0;
        for (WindowTable table : unsorted) {
            if (count >= Moment.CROWDED_ENTRIES || Turn.ofTimers(table.window.closingMs()) > nextTurn) {
                break;
            }
            count += table.size() + 1;
        }
        return first == null && count < Moment.CROWDED_ENTRIES;
    }

    /// A table that closes by a time and whose [Draft] is unfinished, or is worth beginning. Null if there is none.
    @Nullable
    WindowTable nextToDraft(long throughMs, int leastRows) {
        if (rows < leastRows) {
            return null;
        }
        for (WindowTable table : unsorted) {
            if (table.window.closingMs() > throughMs) {
                break;
            }
            if (table.draft != null ? !table.draft.isEnded : table.size() >= leastRows && table.hasSettled(throughMs)) {
                return table;
            }
        }
        return null;
    }

    /// Gives a draft its memory, if the budget has that to spare.
    void lend(Draft draft, long bytes) {
        if (budget.hasSpare(bytes) && borrow((int) bytes)) {
            draft.reserve((int) bytes);
        }
    }

    /// Sorts a further table of those for [#nextTurn], which must be due. Returns the work done, in rows, which is 0 if
    /// all were sorted already.
    int sortStep() {
        if (!hasUnsortedNext()) {
            return 0;
        }
        WindowTable table = unsorted.removeFirst();
        table.sort();
        filling = table.equals(filling) ? null : filling;
        if (table.size() == 0) {
            drop(table);
        } else if (first == null) {
            first = table;
        } else {
            closing.add(table);
            yieldIfPassed(first);
        }
        return table.size() + 1;
    }

    private boolean hasUnsortedNext() {
        return !unsorted.isEmpty() && Turn.ofTimers(unsorted.first().window.closingMs()) == nextTurn;
    }

    /// Whether all tables for [#nextTurn] have been sorted.
    boolean isSorted() {
        return first != null && !hasUnsortedNext();
    }

    /// The sorted table whose [WindowTable#head] closes next, or null once all of that time's have closed.
    @Nullable
    WindowTable first() {
        return first;
    }

    /// Whether the [#first] table has a row so many after its head, which closes before those of all other tables.
    boolean isLeading(int later) {
        WindowTable table = requireNonNull(first);
        WindowTable rival = closing.peek();
        return later < table.size()
                && (later == 0 || rival == null || table.compareWithHead(table.afterHead(later), rival) < 0);
    }

    /// Must follow once the [#first] table has had so many heads removed.
    void onClosed(int count) {
        WindowTable table = requireNonNull(first);
        onRemoved(count);
        if (table.size() == 0) {
            first = closing.poll();
            drop(table);
        } else {
            yieldIfPassed(table);
        }
    }

    private void yieldIfPassed(WindowTable leader) {
        WindowTable rival = closing.peek();
        if (rival != null && rival.compareHead(leader) < 0) {
            first = closing.remove();
            closing.add(leader);
        }
    }

    private Stream<WindowTable> sorted() {
        return Stream.concat(Stream.ofNullable(first), closing.stream());
    }

    private void drop(WindowTable table) {
        index.remove(table, rows);
        repay(TABLE_OVERHEAD_BYTES + table.arrayBytes() + (table.draft == null ? 0 : table.draft.heapBytes()));
        table.draft = null;
        if (first == null) {
            nextTurn = unsorted.isEmpty()
                    ? Turn.NEVER
                    : Turn.ofTimers(unsorted.first().window.closingMs());
        }
    }

    /// The tables for [#nextTurn], in the order in which a key's rows close.
    List<WindowTable> next() {
        return Stream.concat(sorted(), unsorted.stream())
                .takeWhile(table -> table.window.closingMs() == nextMs())
                .sorted(WindowTable::compareWindow)
                .toList();
    }

    /// Takes the tables as they are now, cheaply. The result writes them out, on any thread.
    Consumer<ByteWriter> capture() {
        List<Map.Entry<Window, Slice>> tables = new ArrayList<>(1 + closing.size() + unsorted.size());
        sorted().forEach(table -> tables.add(Map.entry(table.window, table.share())));
        unsorted.forEach(table -> tables.add(Map.entry(table.window, table.share())));
        return out -> {
            int lengthAt = out.reserve(Integer.BYTES);
            for (Map.Entry<Window, Slice> table : tables) {
                out.putVarint(table.getKey().closingMs());
                out.putVarint(table.getKey().node());
                out.putInt(table.getKey().state());
                out.putLong(table.getKey().startMs());
                ByteReader.putSized(out, table.getValue());
            }
            out.setInt(lengthAt, out.length() - lengthAt - Integer.BYTES);
        };
    }

    /// Reads what a capture wrote after its length. This writer may have less room than that one had.
    void restore(ByteReader in, Overflow overflow) {
        readRows(in, (window, key, total) -> {
            if (!add(window, key, total, 0)) {
                overflow.keep(window, key, total);
            }
        });
    }

    /// Shows each row that a capture wrote.
    public static void readRows(ByteReader in, Overflow taker) {
        Slice key = new Slice();
        Slice total = new Slice();
        while (in.remaining() > 0) {
            Window window = new Window(in.getVarint(), (int) in.getVarint(), in.getInt(), in.getLong());
            WindowTable stored = new WindowTable(window, in.getSized(total).toArray());
            for (int row = stored.firstRow(); row >= 0; row = stored.rowAfter(row)) {
                taker.keep(window, stored.key(row, key), stored.total(row, total));
            }
        }
    }
}
