package dev.tidewater.core.bin;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/// An agenda's entries for one time. There may be hundreds of thousands, so they are sorted a step at a time.
final class Moment {
    private static final int STEP_ENTRIES = 512;

    /// What is left of a sorted stretch of the entries. Ties go to the earlier stretch, so the sort is stable.
    private final class Stretch implements Comparable<Stretch> {
        int at;
        final int end;

        Stretch(int at, int end) {
            this.at = at;
            this.end = end;
        }

        @Override
        public int compareTo(Stretch other) {
            int order = Arrays.compareUnsigned(entries.get(at), entries.get(other.at));
            return order != 0 ? order : Integer.compare(at, other.at);
        }
    }

    private List<byte[]> entries = new ArrayList<>();
    private int next;
    private boolean isSorted;
    private int stretchedThrough;
    private @Nullable PriorityQueue<Stretch> stretches;
    private List<byte[]> merged = List.of();
    /// The output of timers that ran ahead of their turn, by entry.
    private @Nullable IdentityHashMap<byte[], byte[]> ranEarly;

    void add(byte[] entry) {
        if (next > 0) {
            throw new AssertionError("an entry came after its time had begun");
        }
        entries.add(entry);
        isSorted = false;
        stretches = null;
    }

    /// Sorts a little further, and returns how many entries it handled, or 0 if they were sorted already.
    int sortStep() {
        if (isSorted) {
            return 0;
        }
        if (entries.size() <= STEP_ENTRIES) {
            entries.sort(Arrays::compareUnsigned);
            isSorted = true;
            return entries.size();
        }
        if (stretches == null) {
            stretches = new PriorityQueue<>();
            stretchedThrough = 0;
            merged = new ArrayList<>(entries.size());
        }
        if (stretchedThrough < entries.size()) {
            Stretch stretch = new Stretch(stretchedThrough, Math.min(entries.size(), stretchedThrough + STEP_ENTRIES));
            entries.subList(stretch.at, stretch.end).sort(Arrays::compareUnsigned);
            stretches.add(stretch);
            stretchedThrough = stretch.end;
            return STEP_ENTRIES;
        }
        for (int i = 0; i < STEP_ENTRIES && !stretches.isEmpty(); i++) {
            Stretch least = stretches.remove();
            merged.add(entries.get(least.at++));
            if (least.at < least.end) {
                stretches.add(least);
            }
        }
        if (stretches.isEmpty()) {
            entries = merged;
            isSorted = true;
        }
        return STEP_ENTRIES;
    }

    boolean isSorted() {
        return isSorted;
    }

    /// The entries that have not been removed.
    List<byte[]> rest() {
        return entries.subList(next, entries.size());
    }

    byte[] removeFirst() {
        return entries.get(next++);
    }

    boolean isEmpty() {
        return next == entries.size();
    }

    /// The first of the sorted entries that starts with `prefix` and has not run early, or null.
    byte @Nullable [] firstWaiting(byte[] prefix) {
        int at = next - 1 - Collections.binarySearch(rest(), prefix, Arrays::compareUnsigned);
        for (byte[] before = null; at < entries.size(); before = entries.get(at++)) {
            byte[] entry = entries.get(at);
            if (Arrays.mismatch(prefix, entry) != prefix.length) {
                return null;
            }
            if (earlyOutput(entry) == null && !Arrays.equals(entry, before)) {
                return entry;
            }
        }
        return null;
    }

    void ranEarly(byte[] entry, byte[] output) {
        if (ranEarly == null) {
            ranEarly = new IdentityHashMap<>();
        }
        ranEarly.put(entry, output);
    }

    byte @Nullable [] earlyOutput(byte[] entry) {
        return ranEarly == null ? null : ranEarly.get(entry);
    }
}
