package dev.tidewater.core.bin;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.log.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// An agenda's timers, or its records, for one time. There may be hundreds of thousands, so they are sorted a step at
/// a time. Equal entries keep their order. An index counts from the first entry that has not been removed.
final class Moment {
    static final int CROWDED_ENTRIES = 16;

    private static final int LEAST_FOR_TABLE = 64;
    private static final int REHEARSED = -1;
    private static final int EARLY_OVERHEAD_BYTES = 24;
    private static final byte[] PRODUCED = {};

    final long timeMs;

    private final Shelf shelf = new Shelf();
    private long[] places = new long[2];
    /// An entry's note on the shelf is one more than the index of its early output here, [#REHEARSED], or 0.
    private @Nullable List<byte[]> earlyOutputs;

    private int next;
    private int sorted;
    private int size;
    private long bytes;
    private @Nullable Sorting sorting;
    /// Covers the first [#indexed] entries.
    private @Nullable KeyTable keys;

    private int indexed;
    /// Null for records, and for a few timers.
    private @Nullable TimerSet timers;

    /// Null while its entries are in the order of their bytes.
    private @Nullable RecordOrder order;

    Moment(long timeMs) {
        this.timeMs = timeMs;
    }

    /// Returns false, and changes nothing, for a timer that it has already.
    boolean add(Slice entry) {
        if (next > 0) {
            throw new AssertionError("an entry came after its time had begun");
        }
        if (Entries.isTimer(entry) && hasTimer(entry)) {
            return false;
        }
        if (order != null) {
            unsort();
        }
        if (size == places.length) {
            places = Arrays.copyOf(places, 2 * size);
        }
        places[size++] = shelf.add(entry);
        bytes += entry.length();
        if (timers != null) {
            timers.add(places[size - 1]);
        }
        return true;
    }

    private boolean hasTimer(Slice timer) {
        if (timers == null && size >= LEAST_FOR_TABLE) {
            timers = new TimerSet(shelf);
            Arrays.stream(places, 0, size).forEach(timers::add);
        }
        if (timers != null) {
            return timers.contains(timer);
        }
        for (int position = 0; position < size; position++) {
            if (Entries.compare(entryAt(position), timer) == 0) {
                return true;
            }
        }
        return false;
    }

    /// Sorts a little further, and returns how many entries it handled, or 0 if they were sorted already.
    int sortStep() {
        int unsorted = size - sorted;
        if (unsorted > Sorting.STEP_ENTRIES) {
            sorting = sorting == null ? new Sorting(shelf, places, sorted, size) : sorting;
            if (sorting.step()) {
                System.arraycopy(sorting.result(), 0, places, 0, sorting.result().length);
                onSorted(sorting.result().length);
            }
            return Sorting.STEP_ENTRIES;
        }
        if (unsorted > 0) {
            insertUnsorted();
        }
        return unsorted;
    }

    /// Puts sorted records into the order of their time's rules. Records come before those are known, and a rehearsal
    /// may even go by a version that never begins. Returns false if they have to be sorted again first.
    boolean arrange(@Nullable RecordOrder wanted) {
        if (next > 0 || Entries.isTimer(entryAt(0))) {
            return true;
        }
        if (order == null && wanted != null && wanted.arrange(places, size, shelf::entry)) {
            order = wanted;
        } else if (order != null && !order.agreesWith(wanted)) {
            unsort();
        }
        return isSorted();
    }

    private void unsort() {
        order = null;
        sorted = 0;
    }

    private void insertUnsorted() {
        Sorting.sort(shelf, places, sorted, size);
        if (sorted > 0) {
            long[] added = Arrays.copyOfRange(places, sorted, size);
            for (int i = added.length - 1, end = sorted; i >= 0; i--) {
                int at = firstAfter(shelf.entry(added[i]), end);
                System.arraycopy(places, at, places, at + i + 1, end - at);
                places[at + i] = added[i];
                end = at;
            }
        }
        onSorted(size);
    }

    private void onSorted(int count) {
        sorted = count;
        sorting = null;
        if (indexed < sorted) {
            keys = null;
            indexed = 0;
        }
    }

    /// Takes a step towards having its timers sorted, and quick to find by key. Returns how many it handled, or 0 if
    /// there was nothing to do.
    int prepareStep() {
        int handled = 0;
        if (!isIndexed()) {
            keys = keys == null ? new KeyTable(size) : keys;
            for (; indexed < size && handled < Sorting.STEP_ENTRIES; indexed++, handled++) {
                keys.add(Entries.keyHashOf(entryAt(indexed)), places[indexed]);
            }
        }
        return isIndexed() ? Math.max(handled, sortStep()) : handled;
    }

    boolean isPrepared() {
        return isSorted() && isIndexed();
    }

    private boolean isIndexed() {
        return indexed == size || size < LEAST_FOR_TABLE || !Entries.isTimer(entryAt(0));
    }

    /// The position of the first sorted entry that is greater than `sought`, or `end` if there is none before it.
    private int firstAfter(Slice sought, int end) {
        int low = next;
        for (int high = end; low < high; ) {
            int middle = (low + high) >>> 1;
            if (Entries.compare(entryAt(middle), sought) <= 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    boolean isSorted() {
        return sorted == size;
    }

    int size() {
        return size - next;
    }

    /// Whether it has, or had, too many entries for an event to wait for them.
    boolean isCrowded() {
        return size >= CROWDED_ENTRIES;
    }

    /// What all the entries that it has kept take, with their [TimerSet] and early output.
    long bytes() {
        return bytes + (timers == null ? 0 : (long) size * TimerSet.BYTES_PER_TIMER);
    }

    /// A view that stays valid.
    Slice entry(int index) {
        return entryAt(next + index);
    }

    private Slice entryAt(int position) {
        return shelf.entry(places[position]);
    }

    /// The index after a sorted entry and any repeats of it.
    int afterRepeats(int index) {
        int after = index + 1;
        while (after < size() && Entries.isRepeat(entry(index), entry(after))) {
            after++;
        }
        return after;
    }

    /// The entries that have not been removed, as they are now. Any thread may read the result, at any later time.
    Iterable<Slice> rest() {
        long[] kept = Arrays.copyOfRange(places, next, size);
        Shelf view = shelf.view();
        return () -> Arrays.stream(kept).mapToObj(view::entry).iterator();
    }

    void removeFirst(int count) {
        next += count;
    }

    /// How many entries it was given.
    int added() {
        return size;
    }

    /// Where the entry is. Unlike its index, that never changes.
    long place(int index) {
        return places[next + index];
    }

    Slice entryIn(long place) {
        return shelf.entry(place);
    }

    private byte @Nullable [] earlyOutputIn(long place) {
        int note = earlyOutputs == null ? 0 : shelf.note(place);
        return note <= 0 ? null : requireNonNull(earlyOutputs).get(note - 1);
    }

    /// Notes that a timer has run and changed its cells, because an event of its key passed it. Its output, in the
    /// form of [Output#writeContent], waits here for its turn.
    void setEarlyOutput(long place, byte[] output) {
        earlyOutputs = earlyOutputs == null ? new ArrayList<>() : earlyOutputs;
        earlyOutputs.add(output);
        shelf.setNote(place, earlyOutputs.size());
        bytes += EARLY_OVERHEAD_BYTES + output.length;
    }

    /// Lets go of the output of an entry that has run early, and returns its size.
    int dropEarlyOutput(int index) {
        int length = requireNonNull(earlyOutputs).set(shelf.note(place(index)) - 1, PRODUCED).length;
        bytes -= length;
        return length;
    }

    /// Notes that an entry, which has not run early, has met no cold cell in a rehearsal.
    void setRehearsed(int index) {
        shelf.setNote(place(index), REHEARSED);
    }

    boolean isRehearsed(int index) {
        return shelf.note(place(index)) == REHEARSED;
    }

    /// Null unless the entry has run early.
    byte @Nullable [] earlyOutput(int index) {
        return earlyOutputIn(place(index));
    }

    /// The place of the first timer that starts with `prefix` and has not run early, or -1. It may overlook those that
    /// are not sorted yet.
    long firstWaiting(Slice prefix) {
        long place = keys == null || indexed < sorted ? KeyTable.SEVERAL : keys.find(Entries.keyHashOf(prefix));
        if (place == KeyTable.SEVERAL) {
            return search(prefix);
        }
        boolean isWaiting = place != KeyTable.NONE
                && Entries.startsWith(entryIn(place), prefix)
                && !isRemoved(place)
                && earlyOutputIn(place) == null;
        return isWaiting ? place : -1;
    }

    /// For an entry that has no equal.
    private boolean isRemoved(long place) {
        return next > 0 && Entries.compare(entryIn(place), entryAt(next - 1)) <= 0;
    }

    /// A key's timers run early in their order, so those that have are the first of its range.
    private long search(Slice prefix) {
        int low = firstAfter(prefix, sorted);
        for (int high = sorted, stride = 0; low < high; stride = Math.min(2 * stride + 1, sorted)) {
            int probe = low + Math.min(stride, (high - low) / 2);
            if (Entries.startsWith(entryAt(probe), prefix) && hasRunEarly(probe)) {
                low = probe + 1;
            } else {
                high = probe;
            }
        }
        return low < sorted && Entries.startsWith(entryAt(low), prefix) ? places[low] : -1;
    }

    /// Of equal entries, only the first runs.
    private boolean hasRunEarly(int position) {
        int first = position;
        while (first > next && Entries.compare(entryAt(first), entryAt(first - 1)) == 0) {
            first--;
        }
        return earlyOutputIn(places[first]) != null;
    }

    /// See [Bin#touchTimerSlot].
    long touchSlot(int keyHash) {
        return keys == null ? 0 : keys.touch(keyHash);
    }

    /// See [Bin#touchTimer].
    long touchTimer(int keyHash) {
        long place = keys == null ? KeyTable.NONE : keys.find(keyHash);
        return place < 0 ? 0 : shelf.note(place);
    }
}
