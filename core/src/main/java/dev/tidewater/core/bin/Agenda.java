package dev.tidewater.core.bin;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.wire.ByteReader;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// A bin's future: its timers and, in a later stage, the records that wait for the frontier.
///
/// The heap holds a bounded part. The rest is kept in pages among the bin's cells, and comes back when it is due.
final class Agenda {
    static final long NEVER = Long.MAX_VALUE;
    private static final int PAGE_BYTES = 8 << 10;
    private static final int PAGES_PER_STEP = 8;
    private static final int ENTRIES_PER_PAGE = 128;
    private static final int ENTRY_OVERHEAD_BYTES = 24;
    private static final int MOMENT_OVERHEAD_BYTES = 208;
    /// Bounds how long one spill holds the thread, unless a single moment is larger.
    private static final int MOST_SPILLED_BYTES = 256 << 10;

    private static final long OFFERED = Long.MAX_VALUE;
    /// Searching so many costs less than building an index of them.
    private static final int FEW_MOMENTS = 4;

    private interface Taker {
        void take(long timeMs, Slice entry);
    }

    private record Page(long firstMs, long number) implements Comparable<Page> {
        @Override
        public int compareTo(Page other) {
            return firstMs != other.firstMs ? Long.compare(firstMs, other.firstMs) : Long.compare(number, other.number);
        }

        Slice cell() {
            return Slice.of(ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
                    .putInt(Effects.AGENDA_STATE)
                    .putLong(number)
                    .array());
        }
    }

    private final BinState cells;
    private final AgendaBudget budget;
    /// By [Turn].
    private final TreeMap<Long, Moment> moments = new TreeMap<>();
    private final TreeSet<Page> pages = new TreeSet<>();
    /// Nearly every search of the moments is for the first, or for one later crowd, of which this bin may have few.
    private @Nullable Moment head;

    private long headTurn = Turn.NEVER;
    private @Nullable Moment later;
    private long laterTurn = Turn.NEVER;
    private @Nullable DueIndex due;
    private boolean isClosed;
    private long pagesWritten;
    private long heapBytes;
    /// What its last spill could not move, or [#OFFERED]. It asks to spill again once it has enough more than that.
    private long unspillableBytes;

    private long nextTurn = Turn.NEVER;
    /// Every entry up to this time is on the heap and sorted.
    private long preparedThroughMs = -1;
    /// Entries up to this time are due soon, and stay on the heap.
    private long keptThroughMs = -1;

    Agenda(BinState cells, AgendaBudget budget) {
        this.cells = cells;
        this.budget = budget;
        budget.join();
    }

    /// The time of the first entry, or [#NEVER].
    long nextMs() {
        return Turn.timeMs(nextTurn);
    }

    long nextTurn() {
        return nextTurn;
    }

    void add(long timeMs, Slice entry) {
        keep(timeMs, entry);
        offerIfGrown();
        budget.makeRoom();
    }

    private void offerIfGrown() {
        if (heapBytes - unspillableBytes > budget.leastSpillBytes()) {
            unspillableBytes = OFFERED;
            budget.offer(this);
        }
    }

    private void grow(long bytes) {
        heapBytes += bytes;
        budget.charge(bytes);
    }

    /// Gives its heap back to the budget.
    void close() {
        if (!isClosed) {
            isClosed = true;
            budget.withdraw(this);
        }
        grow(-heapBytes);
    }

    private void keep(long timeMs, Slice entry) {
        long turn = Entries.isTimer(entry) ? Turn.ofTimers(timeMs) : Turn.ofRecords(timeMs);
        Moment moment = momentAt(turn);
        if (moment == null) {
            moment = new Moment(timeMs);
            moments.put(turn, moment);
            remember(turn, moment);
            grow(MOMENT_OVERHEAD_BYTES);
        }
        long bytesBefore = moment.bytes();
        if (!moment.add(entry)) {
            return;
        }
        if (due != null && !due.survives(turn)) {
            due = null;
        }
        preparedThroughMs = Math.min(preparedThroughMs, timeMs - 1);
        grow(moment.bytes() - bytesBefore + ENTRY_OVERHEAD_BYTES);
        nextTurn = Math.min(nextTurn, turn);
    }

    private @Nullable Moment momentAt(long turn) {
        if (turn == headTurn) {
            return head;
        }
        if (turn == laterTurn && turn != nextTurn) {
            return later;
        }
        Moment moment = moments.get(turn);
        if (moment != null) {
            remember(turn, moment);
        }
        return moment;
    }

    private void remember(long turn, Moment moment) {
        if (turn <= nextTurn) {
            head = moment;
            headTurn = turn;
        } else if (later == null || laterTurn == nextTurn || later.size() <= moment.size()) {
            later = moment;
            laterTurn = turn;
        }
    }

    boolean isPreparedThrough(long timeMs) {
        return preparedThroughMs >= timeMs;
    }

    /// Takes a bounded step towards having the entries up to `timeMs` on the heap and sorted. Returns how many entries
    /// it handled, which is 0 if there were none or a page is still being read.
    int prepareThrough(long timeMs) {
        if (isPreparedThrough(timeMs)) {
            return 0;
        }
        keptThroughMs = Math.max(keptThroughMs, timeMs);
        if (hasPageBy(timeMs)) {
            return loadPages(timeMs) * ENTRIES_PER_PAGE;
        }
        int handled = 0;
        for (Moment moment : between(preparedThroughMs + 1, timeMs)) {
            handled += moment.prepareStep();
            if (!moment.isPrepared()) {
                return handled;
            }
        }
        preparedThroughMs = Math.max(timeMs, firstMsAfter(timeMs) - 1);
        return handled;
    }

    /// No page may start by `timeMs`.
    private long firstMsAfter(long timeMs) {
        Long turn = moments.higherKey(Turn.ofRecords(timeMs));
        return Math.min(
                turn == null ? NEVER : Turn.timeMs(turn),
                pages.isEmpty() ? NEVER : pages.first().firstMs());
    }

    private boolean hasPageBy(long timeMs) {
        return !pages.isEmpty() && pages.first().firstMs() <= timeMs;
    }

    /// Those on the heap.
    Collection<Moment> between(long fromMs, long throughMs) {
        return moments.subMap(Turn.ofTimers(fromMs), true, Turn.ofRecords(throughMs), true)
                .values();
    }

    /// The moments up to a time, as far as all of their entries are on the heap.
    Collection<Moment> whole(long throughMs) {
        long lastMs =
                pages.isEmpty() ? throughMs : Math.min(throughMs, pages.first().firstMs() - 1);
        return lastMs < 0 ? List.of() : between(0, lastMs);
    }

    /// Brings back pages until the first `count` entries up to a time are on the heap, where they may be spilled
    /// again. Returns false if a page is still being read.
    boolean loadAhead(long throughMs, int count) {
        while (hasPageBy(throughMs) && !hasWhole(count)) {
            if (loadPages(pages.first().firstMs()) == 0) {
                return false;
            }
        }
        return true;
    }

    private boolean hasWhole(int count) {
        int left = count;
        for (Iterator<Moment> each = whole(NEVER).iterator(); left > 0 && each.hasNext(); ) {
            left -= each.next().size();
        }
        return left <= 0;
    }

    /// Like [#prepareThrough], for the [#first] moment alone.
    int prepareFirst() {
        keptThroughMs = Math.max(keptThroughMs, nextMs());
        return hasPageBy(nextMs())
                ? loadPages(nextMs()) * ENTRIES_PER_PAGE
                : requireNonNull(momentAt(nextTurn)).sortStep();
    }

    /// The entries for [#nextTurn], or null until they have been prepared.
    @Nullable
    Moment first() {
        Moment moment = next();
        return moment != null && moment.isSorted() ? moment : null;
    }

    /// Whether the entries for [#nextTurn] are few, and at hand.
    boolean isNextSparse() {
        Moment moment = next();
        return moment != null && !moment.isCrowded();
    }

    /// The entries for [#nextTurn], in any order, or null if some are not on the heap.
    @Nullable
    Moment next() {
        return hasPageBy(nextMs()) ? null : momentAt(nextTurn);
    }

    /// The moments up to `timeMs`, which must have been prepared, that may have an entry that starts with `prefix`.
    Collection<Moment> through(long timeMs, Slice prefix) {
        if (due == null && moments.size() <= FEW_MOMENTS) {
            return moments.headMap(Turn.ofRecords(timeMs), true).values();
        }
        if (due == null) {
            due = new DueIndex(moments);
        }
        return due.candidates(Turn.ofRecords(timeMs), prefix);
    }

    /// Removes `count` entries from the start of the [#first] moment.
    void remove(Moment first, int count) {
        first.removeFirst(count);
        if (first.size() == 0) {
            moments.pollFirstEntry();
            forget(first);
            if (unspillableBytes != OFFERED) {
                unspillableBytes = Math.min(unspillableBytes, heapBytes);
            }
            findNext();
            if (due != null && nextTurn > due.throughTurn()) {
                due = null;
            }
        }
    }

    /// For a moment that has left the heap.
    private void forget(Moment moment) {
        if (moment.equals(head)) {
            head = null;
            headTurn = Turn.NEVER;
        }
        if (moment.equals(later)) {
            later = null;
            laterTurn = Turn.NEVER;
        }
        grow(-(MOMENT_OVERHEAD_BYTES + moment.bytes() + (long) moment.added() * ENTRY_OVERHEAD_BYTES));
    }

    /// A page may start with timers.
    private void findNext() {
        nextTurn = Math.min(
                moments.isEmpty() ? Turn.NEVER : moments.firstKey(),
                pages.isEmpty() ? Turn.NEVER : Turn.ofTimers(pages.first().firstMs()));
    }

    /// Brings back some of the pages that start by `timeMs`, and returns how many.
    private int loadPages(long timeMs) {
        int loaded = 0;
        ByteWriter bytes = new ByteWriter();
        for (Page page : pages.headSet(new Page(timeMs, Long.MAX_VALUE)).stream()
                .limit(PAGES_PER_STEP)
                .toList()) {
            bytes.truncate(0);
            switch (cells.get(page.cell(), bytes)) {
                case COLD -> {}
                case ABSENT -> throw new AssertionError(page + " is missing");
                case FOUND -> {
                    readEntries(new ByteReader().reset(bytes.array(), 0, bytes.length()), this::keep);
                    cells.remove(page.cell());
                    pages.remove(page);
                    loaded++;
                }
            }
        }
        findNext();
        return loaded;
    }

    /// Moves the later half of its entries to pages, or all if the budget says so, but none that is due soon.
    void spill() {
        long leftBytes = budget.takesAll(heapBytes) ? 0 : Math.max(heapBytes / 2, heapBytes - MOST_SPILLED_BYTES);
        ArrayDeque<Moment> leaving = new ArrayDeque<>();
        while (heapBytes > leftBytes && !moments.isEmpty() && Turn.timeMs(moments.lastKey()) > keptThroughMs) {
            Moment last = moments.pollLastEntry().getValue();
            forget(last);
            leaving.addFirst(last);
        }
        ByteWriter bytes = new ByteWriter();
        long firstMs = 0;
        for (Moment moment : leaving) {
            for (Slice entry : moment.rest()) {
                firstMs = bytes.length() == 0 ? moment.timeMs : firstMs;
                writeEntry(bytes, moment.timeMs, entry);
                if (bytes.length() >= PAGE_BYTES) {
                    writePage(firstMs, bytes);
                }
            }
        }
        if (bytes.length() > 0) {
            writePage(firstMs, bytes);
        }
        unspillableBytes = heapBytes > leftBytes ? heapBytes : 0;
        offerIfGrown();
    }

    private void writePage(long firstMs, ByteWriter bytes) {
        Page page = new Page(firstMs, pagesWritten++);
        cells.put(page.cell(), new Slice().set(bytes));
        pages.add(page);
        bytes.truncate(0);
    }

    private static void writeEntry(ByteWriter out, long timeMs, Slice entry) {
        out.putVarint(timeMs);
        out.putVarint(entry.length());
        entry.copyTo(out);
    }

    private static void readEntries(ByteReader in, Taker taker) {
        Slice entry = new Slice();
        while (in.remaining() > 0) {
            long timeMs = in.getVarint();
            taker.take(timeMs, in.getBytes((int) in.getVarint(), entry));
        }
    }

    /// Takes the agenda as it is now, cheaply. The result writes it out, on any thread.
    Consumer<ByteWriter> capture() {
        long written = pagesWritten;
        List<Page> index = List.copyOf(pages);
        List<Map.Entry<Long, Iterable<Slice>>> near = new ArrayList<>(moments.size());
        moments.values().forEach(moment -> near.add(Map.entry(moment.timeMs, moment.rest())));
        return out -> {
            out.putVarint(written);
            out.putVarint(index.size());
            for (Page page : index) {
                out.putVarint(page.firstMs());
                out.putVarint(page.number());
            }
            near.forEach(moment -> moment.getValue().forEach(entry -> writeEntry(out, moment.getKey(), entry)));
        };
    }

    /// Reads what a capture wrote, which takes up the rest of `in`.
    void restore(ByteReader in) {
        pagesWritten = in.getVarint();
        for (long left = in.getVarint(); left > 0; left--) {
            pages.add(new Page(in.getVarint(), in.getVarint()));
        }
        findNext();
        readEntries(in, this::add);
    }
}
