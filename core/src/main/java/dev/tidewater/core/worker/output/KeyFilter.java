package dev.tidewater.core.worker.output;

import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.KeyHash;
import java.util.BitSet;

/// A set of keys in at most 512 KiB. It may also hold keys that were never added.
final class KeyFilter {
    private static final int HASH_BITS = 22;

    private final BitSet hashes = new BitSet();

    void add(Slice key) {
        hashes.set(placeOf(key));
    }

    boolean mayHold(Slice key) {
        return hashes.get(placeOf(key));
    }

    /// The keys of one lane have some bits of their hashes in common, so this mixes them again.
    private static int placeOf(Slice key) {
        return (hashOf(key) * 0x9E3779B9) >>> (Integer.SIZE - HASH_BITS);
    }

    static int hashOf(Slice key) {
        return key.isNull() ? 0 : KeyHash.of(key.array(), key.offset(), key.length());
    }
}
