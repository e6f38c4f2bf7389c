package dev.tidewater.core.bin;

import java.util.Arrays;
import java.util.PriorityQueue;

/// Sorts the places of a shelf's entries a step at a time: first in stretches that fit in the processor's cache, which
/// it then merges. Equal entries keep the order in which they were added.
final class Sorting {
    static final int STEP_ENTRIES = 512;

    /// What is left of a sorted stretch.
    private final class Stretch implements Comparable<Stretch> {
        int at;
        final int end;

        Stretch(int at, int end) {
            this.at = at;
            this.end = end;
        }

        @Override
        public int compareTo(Stretch other) {
            return shelf.compare(places[at], places[other.at]);
        }
    }

    private final Shelf shelf;
    private final long[] places;
    private final long[] merged;
    private final PriorityQueue<Stretch> stretches = new PriorityQueue<>();
    private int stretched;
    private int count;

    /// Works on a copy of the first `end` places, of which the first `sorted` are in order already.
    Sorting(Shelf shelf, long[] places, int sorted, int end) {
        this.shelf = shelf;
        this.places = Arrays.copyOf(places, end);
        this.merged = new long[end];
        this.stretched = sorted;
        offer(new Stretch(0, sorted));
    }

    /// Sorts a few places at once. The library's sort would be shared with every other type that the process sorts, and
    /// so be compiled again in each crowd.
    static void sort(Shelf shelf, long[] places, int from, int end) {
        if (end - from > 1) {
            mergeSort(shelf, places, from, end, new long[(end - from) / 2]);
        }
    }

    private static void mergeSort(Shelf shelf, long[] places, int from, int end, long[] spare) {
        int half = (end - from) / 2;
        if (half == 0) {
            return;
        }
        int right = from + half;
        mergeSort(shelf, places, from, right, spare);
        mergeSort(shelf, places, right, end, spare);
        if (shelf.compare(places[right - 1], places[right]) > 0) {
            System.arraycopy(places, from, spare, 0, half);
            for (int left = 0, to = from; left < half; to++) {
                boolean takesRight = right < end && shelf.compare(places[right], spare[left]) < 0;
                places[to] = takesRight ? places[right++] : spare[left++];
            }
        }
    }

    /// Handles up to [#STEP_ENTRIES] places, and returns whether the [#result] is complete.
    boolean step() {
        if (stretched < places.length) {
            int end = Math.min(places.length, stretched + STEP_ENTRIES);
            sort(shelf, places, stretched, end);
            offer(new Stretch(stretched, end));
            stretched = end;
            return false;
        }
        for (int stop = Math.min(merged.length, count + STEP_ENTRIES); count < stop; ) {
            Stretch least = stretches.remove();
            Stretch rival = stretches.peek();
            // Records come in sorted runs, so one stretch often leads for long.
            do {
                merged[count++] = places[least.at++];
            } while (count < stop && least.at < least.end && (rival == null || least.compareTo(rival) < 0));
            offer(least);
        }
        return count == merged.length;
    }

    long[] result() {
        return merged;
    }

    private void offer(Stretch stretch) {
        if (stretch.at < stretch.end) {
            stretches.add(stretch);
        }
    }
}
