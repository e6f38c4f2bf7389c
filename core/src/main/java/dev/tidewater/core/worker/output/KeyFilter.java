package dev.tidewater.core.worker.output;

import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.log.Slice;
import java.util.BitSet;

/// A set of keys in at most 512 KiB. It may also hold keys that were never added.
final class KeyFilter {
    private static final int HASH_BITS = 22;

    /// Odd, and one for each bit that a key sets.
    private static final int[] MIXERS = {0x9E3779B9, 0x85EBCA6B, 0xC2B2AE35};

    private final BitSet hashes = new BitSet();

    void add(Slice key) {
        int hash = hashOf(key);
        for (int mixer : MIXERS) {
            hashes.set(placeOf(hash, mixer));
        }
    }

    boolean mayHold(Slice key) {
        int hash = hashOf(key);
        for (int mixer : MIXERS) {
            if (!hashes.get(placeOf(hash, mixer))) {
                return false;
            }
        }
        return true;
    }

    /// The keys of one lane have some bits of their hashes in common, so this mixes them again.
    private static int placeOf(int hash, int mixer) {
        return (hash * mixer) >>> (Integer.SIZE - HASH_BITS);
    }

    static int hashOf(Slice key) {
        return key.isNull() ? 0 : KeyHash.of(key.array(), key.offset(), key.length());
    }
}
