package dev.tidewater.core.model;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.log.Slice;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Collection;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/// A set of keys that does not hold the keys. Each is there as its [KeyHash], which finds its bin and tells it from
/// nearly all others, and the first half of its SHA-256. Immutable.
public final class KeyDigests {
    private static final int WIDTH = Integer.BYTES + 16;

    /// In the order of their unsigned bytes.
    private final byte[] digests;

    private final ByteBuffer view;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    private KeyDigests(byte[] digests) {
        this.digests = digests;
        this.view = ByteBuffer.wrap(digests);
    }

    public static KeyDigests of(Collection<byte[]> keys) {
        SortedSet<byte[]> sorted = new TreeSet<>(Arrays::compareUnsigned);
        keys.forEach(key -> sorted.add(digestOf(Slice.of(key))));
        ByteBuffer all = ByteBuffer.allocate(sorted.size() * WIDTH);
        sorted.forEach(all::put);
        return new KeyDigests(all.array());
    }

    @JsonValue
    private byte[] stored() {
        return digests;
    }

    public int size() {
        return digests.length / WIDTH;
    }

    public IntStream hashes() {
        return IntStream.range(0, size()).map(this::hashAt);
    }

    public boolean contains(Slice key) {
        int hash = hashOf(key);
        int low = 0;
        for (int high = size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (Integer.compareUnsigned(hashAt(middle), hash) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        for (int at = low; at < size() && hashAt(at) == hash; at++) {
            if (Slice.areEqual(digests, at * WIDTH, digestOf(key), 0, WIDTH)) {
                return true;
            }
        }
        return false;
    }

    private int hashAt(int index) {
        return view.getInt(index * WIDTH);
    }

    private static int hashOf(Slice key) {
        return KeyHash.of(key.array(), key.offset(), key.length());
    }

    private static byte[] digestOf(Slice key) {
        try {
            MessageDigest sha = MessageDigest.getInstance("SHA-256");
            sha.update(key.array(), key.offset(), key.length());
            return ByteBuffer.allocate(WIDTH)
                    .putInt(hashOf(key))
                    .put(sha.digest(), 0, WIDTH - Integer.BYTES)
                    .array();
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every Java has SHA-256", e);
        }
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof KeyDigests those && Arrays.equals(digests, those.digests);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(digests);
    }
}
