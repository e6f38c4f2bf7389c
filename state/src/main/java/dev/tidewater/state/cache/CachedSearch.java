package dev.tidewater.state.cache;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.state.CellSearch;
import dev.tidewater.core.wire.ByteReader;
import dev.tidewater.state.files.TreeScan;
import dev.tidewater.state.memory.Cell;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/// A search of a [CachedBin]. It begins with a flush, so a cell is either in the files that are scanned, or is listed
/// as changed later. Event thread only.
final class CachedSearch implements CellSearch {
    private static final Slice UNKNOWN = new Slice();

    private final CachedBin bin;
    private final TreeScan scan;
    private final Filter filter;

    private final ByteReader scanned = new ByteReader();
    private final SequencedSet<ByteBuffer> changed = new LinkedHashSet<>();
    private final ByteWriter copy = new ByteWriter();

    private @Nullable Slice current;

    CachedSearch(CachedBin bin, TreeScan scan, Filter filter) {
        this.bin = bin;
        this.scan = scan;
        this.filter = filter;
    }

    /// Hears of a cell's first change in an epoch.
    void onChanged(long cell) {
        copy.truncate(0);
        Cell.copyKey(cell, copy);
        boolean isCurrent = current != null
                && current.length() == copy.length()
                && Slice.areEqual(current.array(), current.offset(), copy.array(), 0, copy.length());
        if (!isCurrent && filter.mayWant(new Slice().set(copy), UNKNOWN)) {
            changed.add(ByteBuffer.wrap(copy.toArray()));
        }
    }

    @Override
    @SuppressWarnings("ByteBufferBackingArray") // Each wraps a whole array.
    public @Nullable Slice peek() {
        if (current == null) {
            Slice names = scanned.remaining() == 0 ? scan.poll() : null;
            if (names != null) {
                scanned.reset(names);
            }
            if (scanned.remaining() > 0) {
                current = scanned.getSized(new Slice());
            } else if (!changed.isEmpty()) {
                current = Slice.of(changed.removeFirst().array());
            }
        }
        return current;
    }

    @Override
    public void advance() {
        current = null;
    }

    @Override
    public boolean isOver() {
        return current == null && scanned.remaining() == 0 && changed.isEmpty() && scan.isOver();
    }

    @Override
    public void close() {
        scan.close();
        bin.endSearch();
    }
}
