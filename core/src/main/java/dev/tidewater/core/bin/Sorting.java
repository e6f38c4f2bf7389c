package dev.tidewater.core.bin;

import dev.tidewater.core.log.Slice;
import java.util.Arrays;
import java.util.PriorityQueue;

/// Sorts the places of a shelf's entries a step at a time: first in stretches that fit in the processor's cache, which
/// it then merges. Equal entries keep the order in which they were added.
final class Sorting {
    static final int STEP_ENTRIES = 512;

    private record Item(long place, Slice entry) implements Comparable<Item> {
        @Override
        public int compareTo(Item other) {
            int order = Entries.compare(entry, other.entry);
            return order != 0 ? order : Long.compare(place, other.place);
        }
    }

    /// What is left of a sorted stretch.
    private record Stretch(Item first, int at, int end) implements Comparable<Stretch> {
        @Override
        public int compareTo(Stretch other) {
            return first.compareTo(other.first);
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
        offer(0, sorted);
    }

    /// Sorts a few places at once.
    static void sort(Shelf shelf, long[] places, int from, int end) {
        if (end - from > 1) {
            Item[] items = new Item[end - from];
            for (int i = 0; i < items.length; i++) {
                items[i] = new Item(places[from + i], shelf.entry(places[from + i]));
            }
            Arrays.sort(items);
            for (int i = 0; i < items.length; i++) {
                places[from + i] = items[i].place();
            }
        }
    }

    /// Handles up to [#STEP_ENTRIES] places, and returns whether the [#result] is complete.
    boolean step() {
        if (stretched < places.length) {
            int end = Math.min(places.length, stretched + STEP_ENTRIES);
            sort(shelf, places, stretched, end);
            offer(stretched, end);
            stretched = end;
            return false;
        }
        for (int stop = Math.min(merged.length, count + STEP_ENTRIES); count < stop; ) {
            Stretch least = stretches.remove();
            Stretch rival = stretches.peek();
            int at = least.at();
            // Records come in sorted runs, so one stretch often leads for long.
            do {
                merged[count++] = places[at++];
            } while (count < stop && at < least.end() && (rival == null || item(at).compareTo(rival.first()) < 0));
            offer(at, least.end());
        }
        return count == merged.length;
    }

    long[] result() {
        return merged;
    }

    private void offer(int at, int end) {
        if (at < end) {
            stretches.add(new Stretch(item(at), at, end));
        }
    }

    private Item item(int at) {
        return new Item(places[at], shelf.entry(places[at]));
    }
}
