package dev.tidewater.core.bin;

import dev.tidewater.core.log.Slice;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// How far one copy of a bin has come with the job's erasures. Each is named by the number of its version.
public final class Erasing {
    private final Bin bin;

    private int erasedThrough;
    private int purgedThrough;
    private int begunThrough;

    /// Null unless the bin has keys of the erasure that has begun.
    private @Nullable KeyRemoval removal;

    private boolean hasTraces;

    Erasing(Bin bin) {
        this.bin = bin;
    }

    /// The last one that it has carried out, or 0.
    public int erasedThrough() {
        return erasedThrough;
    }

    /// See [dev.tidewater.core.ledger.Checkpoint#purgedThrough], for the files that its next checkpoint may name.
    public int purgedThrough() {
        return purgedThrough;
    }

    public void onPurged(int version) {
        purgedThrough = Math.max(purgedThrough, version);
    }

    /// Says that the bin was made from state which was past an erasure.
    public void inherit(int version) {
        erasedThrough = Math.max(erasedThrough, version);
        onPurged(version);
    }

    void restore(StoredBin stored) {
        erasedThrough = stored.erasedThrough();
        if (stored.hasTraces()) {
            compact();
        }
    }

    public boolean hasBegun(int version) {
        return erasedThrough >= version || begunThrough == version;
    }

    /// Gets ready for all erasures up to this one, in place of any others.
    ///
    /// @param keys theirs, for any thread to ask, or null if none belongs to the bin
    public void begin(int version, @Nullable Predicate<Slice> keys) {
        if (removal != null) {
            removal.close();
        }
        begunThrough = version;
        removal = keys == null ? null : new KeyRemoval(bin, keys);
    }

    /// Goes on with those for up to so many items, and returns how many it did. From the first call until
    /// [#erasedThrough] has risen, the bin must have nothing due and get no input.
    public int advance(int limit) {
        int items = removal == null ? 0 : removal.advance(limit);
        if (removal != null && removal.isDone()) {
            removal.close();
            removal = null;
            compact();
        }
        erasedThrough = removal == null ? begunThrough : erasedThrough;
        return items;
    }

    private void compact() {
        hasTraces = true;
        bin.cells.compact();
    }

    /// Whether the copy's own files may still hold something of the keys that it has erased.
    public boolean hasTraces() {
        hasTraces = hasTraces && !bin.cells.isCompacted();
        return hasTraces;
    }
}
