package dev.tidewater.state.format;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.state.memory.Cell;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/// Writes runs, one after another, from cells that come in hash order.
public final class RunWriter {
    public record Written(RunInfo info, RunIndex index) {}

    private static final int BLOCK_BYTES = 3 << 10;
    private static final int BUFFER_BYTES = 192 << 10;

    private final ByteWriter buffer = new ByteWriter();
    private final ByteWriter blocks = new ByteWriter();
    private final CRC32C checksum = new CRC32C();
    private OutputStream out = OutputStream.nullOutputStream();
    private int[] hashes = new int[64];
    private int cells;
    private int removals;
    private int written;
    private int blockStart;
    private int blockHash;

    public void start(OutputStream target) {
        out = target;
        buffer.truncate(0);
        blocks.truncate(0);
        checksum.reset();
        cells = 0;
        removals = 0;
        written = 0;
        blockStart = 0;
    }

    /// Adds the cell at an address in memory.
    public void add(long cell) throws IOException {
        begin(Cell.hashOf(cell), Cell.valueLength(cell));
        CellReader.putHeader(buffer, Cell.hashOf(cell), Cell.keyLength(cell), Cell.valueLength(cell));
        Cell.copyKeyAndValue(cell, buffer);
    }

    public void add(CellReader cell) throws IOException {
        begin(cell.hash, cell.value.length());
        cell.copyTo(buffer);
    }

    /// Returns null, having written nothing, if there were no cells.
    public @Nullable Written finish(long id, Range range) throws IOException {
        if (cells == 0) {
            return null;
        }
        endBlock();
        RunIndex index = RunIndex.build(blocks, hashes, cells);
        byte[] bytes = index.toArray();
        buffer.putBytes(bytes);
        drain();
        int whole = (int) checksum.getValue();

        return new Written(
                new RunInfo(id, range, written, whole, bytes.length, Checksums.of(bytes), cells, removals), index);
    }

    private void begin(int hash, int valueLength) throws IOException {
        if (cells > 0 && hash < hashes[cells - 1]) {
            throw new AssertionError("cells are out of order");
        }
        if (buffer.length() - blockStart >= BLOCK_BYTES && hash != hashes[cells - 1]) {
            endBlock();
            if (buffer.length() >= BUFFER_BYTES) {
                drain();
            }
        }
        if (buffer.length() == blockStart) {
            blockHash = hash;
        }
        if (cells == hashes.length) {
            hashes = Arrays.copyOf(hashes, cells * 2);
        }
        hashes[cells++] = hash;
        removals += valueLength == Cell.ABSENT ? 1 : 0;
    }

    private void endBlock() {
        blocks.putInt(blockHash);
        blocks.putInt(Math.addExact(written, buffer.length()));
        blocks.putInt(Checksums.of(buffer.array(), blockStart, buffer.length() - blockStart));
        blockStart = buffer.length();
    }

    private void drain() throws IOException {
        checksum.update(buffer.array(), 0, buffer.length());
        out.write(buffer.array(), 0, buffer.length());
        written = Math.addExact(written, buffer.length());
        buffer.truncate(0);
        blockStart = 0;
    }
}
