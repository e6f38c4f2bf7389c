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

    final long timeMs;

    private final Shelf shelf = new Shelf();
    private long[] places = new long[2];
    /// An entry's note on the shelf is one more than the index of its outcome here, or 0.
    private @Nullable List<Outcome> outcomes;

    private int next;
    private int sorted;
    private int size;
    private long bytes;
    private @Nullable Sorting sorting;
    /// Made when a key is first sought, and dropped when entries change places.
    private @Nullable KeyTable keys;

    Moment(long timeMs) {
        this.timeMs = timeMs;
    }

    void add(Slice entry) {
        if (next > 0) {
            throw new AssertionError("an entry came after its time had begun");
        }
        if (size == places.length) {
            places = Arrays.copyOf(places, 2 * size);
        }
        places[size++] = shelf.add(entry);
        bytes += entry.length();
    }

    /// Sorts a little further, and returns how many entries it handled, or 0 if they were sorted already.
    int sortStep() {
        int unsorted = size - sorted;
        if (unsorted > Sorting.STEP_ENTRIES) {
            sorting = sorting == null ? new Sorting(shelf, places, sorted, size) : sorting;
            if (sorting.step()) {
                sorted = sorting.result().length;
                System.arraycopy(sorting.result(), 0, places, 0, sorted);
                sorting = null;
                keys = null;
            }
            return Sorting.STEP_ENTRIES;
        }
        if (unsorted > 0) {
            insertUnsorted();
        }
        return unsorted;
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
        sorted = size;
        keys = null;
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

    /// The length of all the entries that it was given.
    long bytes() {
        return bytes;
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

    @Nullable
    Outcome outcome(int index) {
        int note = outcomes == null ? 0 : shelf.note(places[next + index]);
        return note == 0 ? null : requireNonNull(outcomes).get(note - 1);
    }

    void setOutcome(int index, Outcome outcome) {
        outcomes = outcomes == null ? new ArrayList<>() : outcomes;
        int note = shelf.note(places[next + index]);
        if (note == 0) {
            outcomes.add(outcome);
            shelf.setNote(places[next + index], outcomes.size());
        } else {
            outcomes.set(note - 1, outcome);
        }
    }

    /// The index of the first sorted entry that starts with `prefix` and has not run early, or -1.
    int firstWaiting(Slice prefix) {
        int found = positionOf(prefix);
        int first = Math.max(found, next);
        for (int at = first; found >= 0 && at < sorted && Entries.startsWith(entryAt(at), prefix); at++) {
            if (!(outcome(at - next) instanceof Outcome.Ran)
                    && (at == first || Entries.compare(entryAt(at), entryAt(at - 1)) != 0)) {
                return at - next;
            }
        }
        return -1;
    }

    /// Where a key's timers start if there are any, even if some have been removed. Otherwise any position, or -1.
    private int positionOf(Slice prefix) {
        if (sorted < LEAST_FOR_TABLE || sorted > KeyTable.MOST_TIMERS) {
            return firstAfter(prefix, sorted);
        }
        keys = keys == null ? new KeyTable(this::entryAt, sorted) : keys;
        return keys.find(prefix);
    }
}
