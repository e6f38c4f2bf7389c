package dev.tidewater.core.bin;

import java.util.Arrays;

/// Finds items by their hashes, newest first, in three arrays. Items are numbered from 0 as they are added.
final class HashChains {
    static final int NONE = -1;

    private int[] hashes = {};
    /// For each item, the one before it in its bucket.
    private int[] earlier = {};
    /// For each bucket, its newest item.
    private int[] newest = {NONE};

    private int size;

    int size() {
        return size;
    }

    void add(int hash) {
        if (size == hashes.length) {
            grow();
        }
        hashes[size] = hash;
        link(size);
        size++;
    }

    private void grow() {
        int length = Math.max(16, 2 * size);
        earlier = new int[length];
        newest = new int[length];
        Arrays.fill(newest, NONE);
        for (int item = 0; item < size; item++) {
            link(item);
        }
        hashes = Arrays.copyOf(hashes, length);
    }

    private void link(int item) {
        int bucket = bucketOf(hashes[item]);
        earlier[item] = newest[bucket];
        newest[bucket] = item;
    }

    /// The newest item that has a hash, or [#NONE].
    int last(int hash) {
        return from(newest[bucketOf(hash)], hash);
    }

    /// The one before an item that has the same hash, or [#NONE].
    int before(int item) {
        return from(earlier[item], hashes[item]);
    }

    private int from(int start, int hash) {
        int item = start;
        while (item != NONE && hashes[item] != hash) {
            item = earlier[item];
        }
        return item;
    }

    private int bucketOf(int hash) {
        return (int) ((Integer.toUnsignedLong(hash * 0x9e3779b9) * newest.length) >>> Integer.SIZE);
    }
}
