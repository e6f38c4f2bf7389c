package dev.tidewater.core.state;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import org.jspecify.annotations.Nullable;

/// One bin's cells: a map from bytes to bytes, which may be larger than memory. Only [#getNow] waits for I/O.
public interface BinState extends AutoCloseable {
    int NOWHERE = 0;

    /// The outcome of a read.
    enum Lookup {
        FOUND,
        ABSENT,
        /// The answer is being fetched. Ask again later; many cells can be on their way at once.
        COLD
    }

    /// Reads a cell, and appends its value to `into` if it is found.
    Lookup get(Slice cell, ByteWriter into);

    /// A short cut for [#get], which needs the cell's name only in parts: a state's number, a key and an entry. It
    /// appends the value if the [Prefetcher] has foreseen that cell. Otherwise it returns false, and `get` must
    /// follow.
    default boolean getForeseen(int state, Slice key, ByteWriter entry, ByteWriter into) {
        return false;
    }

    /// Like [#get], but it waits for this worker's disk, and need not keep the cell in memory. It is [Lookup#COLD]
    /// only if the disk cannot answer.
    default Lookup getNow(Slice cell, ByteWriter into) {
        return get(cell, into);
    }

    /// Whether [#getNow] has been [Lookup#COLD], and the disk lacks files that would prevent that. While the backend
    /// [StateBackend#mayLackRoom], a call that reads more than memory holds then cannot end on this worker.
    default boolean needsRoom() {
        return false;
    }

    /// After a [#get] that was [Lookup#COLD]: whether it started the fetch, and did not find one under way.
    default boolean hasStartedFetch() {
        return false;
    }

    /// Whether there is room to fetch cells that no input waits for yet.
    default boolean mayReadAhead() {
        return true;
    }

    /// Where the last [#get] found its cell, or [#NOWHERE]. It holds until the backend next does its own work.
    default int lastPlace() {
        return NOWHERE;
    }

    void put(Slice cell, Slice value);

    /// Changes the value of the cell that was read at a place, with no search. Returns false if it has to be put.
    default boolean overwrite(int place, Slice value) {
        return false;
    }

    void remove(Slice cell);

    /// Begins a search, of which a bin has one at a time. It ends with the bin.
    default CellSearch search(CellSearch.Filter filter) {
        throw new UnsupportedOperationException("these cells cannot be listed");
    }

    /// Has its files rewritten in the background, so that they keep nothing of what has been removed or replaced so
    /// far.
    default void compact() {}

    /// Whether the last [#compact] is done.
    default boolean isCompacted() {
        return true;
    }

    /// About how many bytes a move would have to copy.
    long sizeBytes();

    /// How many of those are not yet on this worker.
    long missingBytes();

    /// Whether all of the bin is on this worker, and as much of it in memory as is worth loading.
    boolean isWarm();

    /// Why this copy can no longer be trusted, such as a file that is corrupt or gone, or null. Reads that need the
    /// damaged part stay [Lookup#COLD], and the bin has to be restored again.
    @Nullable
    String damage();

    /// Frees the bin's memory. A checkpoint that has captured the bin still completes.
    @Override
    void close();
}
