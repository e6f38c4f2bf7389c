package dev.tidewater.core.input;

import java.util.Arrays;

/// The plain events of an [EventBlock] by bin, and each bin's in the lane's order.
public final class BinOrder {
    private int[] indexes = {};
    private int[] next = {};
    private int count;

    /// Takes those among the block's first records.
    public void sort(EventBlock block, int records, int bins) {
        indexes = indexes.length < records ? new int[block.count()] : indexes;
        next = next.length <= bins ? new int[bins + 1] : next;
        Arrays.fill(next, 0, bins + 1, 0);
        for (int i = 0; i < records; i++) {
            next[block.bin(i) + 1] += block.isPlain(i) ? 1 : 0;
        }
        for (int bin = 0; bin < bins; bin++) {
            next[bin + 1] += next[bin];
        }
        count = next[bins];
        for (int i = 0; i < records; i++) {
            if (block.isPlain(i)) {
                indexes[next[block.bin(i)]++] = i;
            }
        }
    }

    /// The place after a bin's last event.
    public int endOf(int bin) {
        return next[bin];
    }

    public int count() {
        return count;
    }

    /// The index in the block of the event with this place.
    public int index(int place) {
        return indexes[place];
    }
}
