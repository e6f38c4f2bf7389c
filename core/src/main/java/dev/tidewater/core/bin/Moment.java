package dev.tidewater.core.bin;

import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/// An agenda's timers, or its records, for one time. There may be hundreds of thousands, so they are sorted a step at
/// a time. Equal entries keep their order. An index counts from the first entry that has not been removed.
final class Moment {
    private static final int STEP_ENTRIES = 512;
    private static final int LEAST_FOR_TABLE = 64;

    final long timeMs;
    private byte[][] entries = new byte[2][];
    /// Beside the entries, once any has one.
    private @Nullable Outcome @Nullable [] outcomes;

    private int next;
    private int sorted;
    private int size;
    private @Nullable Merge merge;
    /// Made when a key is first sought, and dropped when entries change places.
    private @Nullable KeyTable keys;

    Moment(long timeMs) {
        this.timeMs = timeMs;
    }

    void add(byte[] entry) {
        if (next > 0) {
            throw new AssertionError("an entry came after its time had begun");
        }
        if (size == entries.length) {
            entries = Arrays.copyOf(entries, 2 * size);
            outcomes = outcomes == null ? null : Arrays.copyOf(outcomes, 2 * size);
        }
        entries[size++] = entry;
    }

    /// Sorts a little further, and returns how many entries it handled, or 0 if they were sorted already.
    int sortStep() {
        int unsorted = size - sorted;
        if (unsorted > STEP_ENTRIES) {
            merge = merge == null ? new Merge() : merge;
            merge.step();
            return STEP_ENTRIES;
        }
        if (unsorted > 0) {
            insertUnsorted();
        }
        return unsorted;
    }

    private void insertUnsorted() {
        Arrays.sort(entries, sorted, size, Arrays::compareUnsigned);
        if (sorted > 0) {
            byte[][] added = Arrays.copyOfRange(entries, sorted, size);
            for (int i = added.length - 1, end = sorted; i >= 0; i--) {
                int at = firstAfter(added[i], end);
                System.arraycopy(entries, at, entries, at + i + 1, end - at);
                entries[at + i] = added[i];
                if (outcomes != null) {
                    System.arraycopy(outcomes, at, outcomes, at + i + 1, end - at);
                    outcomes[at + i] = null;
                }
                end = at;
            }
        }
        sorted = size;
        keys = null;
    }

    /// The place of the first sorted entry that is greater than `bytes`, or `end` if there is none before it.
    private int firstAfter(byte[] bytes, int end) {
        int low = next;
        for (int high = end; low < high; ) {
            int middle = (low + high) >>> 1;
            if (Arrays.compareUnsigned(entries[middle], bytes) <= 0) {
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

    byte[] entry(int index) {
        return entries[next + index];
    }

    /// The index after a sorted entry and any repeats of it.
    int afterRepeats(int index) {
        int after = index + 1;
        while (after < size() && Entries.isRepeat(entry(index), entry(after))) {
            after++;
        }
        return after;
    }

    /// The entries that have not been removed.
    List<byte[]> rest() {
        return Arrays.asList(entries).subList(next, size);
    }

    byte[] removeFirst() {
        return entries[next++];
    }

    @Nullable
    Outcome outcome(int index) {
        return outcomes == null ? null : outcomes[next + index];
    }

    /// The moment must be sorted.
    void setOutcome(int index, Outcome outcome) {
        outcomes = outcomes == null ? new Outcome[entries.length] : outcomes;
        outcomes[next + index] = outcome;
    }

    /// The index of the first sorted entry that starts with `prefix` and has not run early, or -1.
    int firstWaiting(byte[] prefix) {
        int found = placeOf(prefix);
        int first = Math.max(found, next);
        for (int at = first; found >= 0 && at < sorted && Entries.startsWith(entries[at], prefix); at++) {
            if (!(outcome(at - next) instanceof Outcome.Ran)
                    && (at == first || !Arrays.equals(entries[at], entries[at - 1]))) {
                return at - next;
            }
        }
        return -1;
    }

    /// Where a key's timers start if there are any, even if some have been removed. Otherwise any place, or -1.
    private int placeOf(byte[] prefix) {
        if (sorted < LEAST_FOR_TABLE || sorted > KeyTable.MOST_TIMERS) {
            return firstAfter(prefix, sorted);
        }
        keys = keys == null ? new KeyTable(entries, sorted) : keys;
        return keys.find(prefix);
    }

    /// Sorts the entries that there were at its start: first in stretches, which it then merges.
    private final class Merge {
        private final int end = size;
        private final PriorityQueue<Stretch> stretches = new PriorityQueue<>();
        private final byte[][] merged = new byte[end][];
        private final @Nullable Outcome[] mergedOutcomes = new Outcome[outcomes == null ? 0 : end];
        private int stretched = sorted;
        private int count;

        Merge() {
            if (sorted > 0) {
                stretches.add(new Stretch(0, sorted));
            }
        }

        void step() {
            if (stretched < end) {
                Stretch stretch = new Stretch(stretched, Math.min(end, stretched + STEP_ENTRIES));
                Arrays.sort(entries, stretch.at, stretch.end, Arrays::compareUnsigned);
                stretches.add(stretch);
                stretched = stretch.end;
                return;
            }
            for (int stop = Math.min(end, count + STEP_ENTRIES); count < stop; count++) {
                Stretch least = stretches.remove();
                merged[count] = entries[least.at];
                if (outcomes != null) {
                    mergedOutcomes[count] = outcomes[least.at];
                }
                if (++least.at < least.end) {
                    stretches.add(least);
                }
            }
            if (count == end) {
                System.arraycopy(merged, 0, entries, 0, end);
                if (outcomes != null) {
                    System.arraycopy(mergedOutcomes, 0, outcomes, 0, end);
                }
                sorted = end;
                keys = null;
                merge = null;
            }
        }
    }

    /// What is left of a sorted stretch of the entries. Ties go to the earlier stretch.
    private final class Stretch implements Comparable<Stretch> {
        int at;
        final int end;

        Stretch(int at, int end) {
            this.at = at;
            this.end = end;
        }

        @Override
        public int compareTo(Stretch other) {
            int order = Arrays.compareUnsigned(entries[at], entries[other.at]);
            return order != 0 ? order : Integer.compare(at, other.at);
        }
    }
}
