package dev.tidewater.state.disk;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.ByteWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Writes runs to one new local file. Closing it unfinished deletes the file.
public final class PackWriter extends OutputStream {
    private static final int BUFFER_BYTES = 64 << 10;

    private final DiskCache cache;
    private final String name;
    private final ByteWriter buffer = new ByteWriter();
    private final List<PackFooter.Entry> entries = new ArrayList<>();
    private @Nullable OutputStream file;
    private int length;
    private int runStart;

    PackWriter(DiskCache cache, String name) {
        this.cache = cache;
        this.name = name;
    }

    public int length() {
        return length;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int count) throws IOException {
        if (buffer.length() + count > BUFFER_BYTES) {
            drain();
        }
        if (count > BUFFER_BYTES) {
            send(bytes, offset, count);
        } else {
            buffer.putBytes(bytes, offset, count);
        }
        length = Math.addExact(length, count);
    }

    /// Declares the bytes since the last call to be a run.
    public void endRun(long id) {
        entries.add(new PackFooter.Entry(id, runStart, length - runStart));
        runStart = length;
    }

    /// Leaves the bytes since the last run unused.
    public void skipRun() {
        runStart = length;
    }

    /// Completes the file, and returns a claim on each of its runs, in order.
    public List<DiskCache.Extent> finish() throws IOException {
        return complete() ? cache.add(name, length, entries) : List.of();
    }

    /// Completes the file, as the new home of extents that the cache already has.
    void finishMove(List<DiskCache.Extent> moved) throws IOException {
        if (complete()) {
            cache.move(moved, name, length, entries);
        }
    }

    @Override
    public void close() {
        if (file != null) {
            cache.abandon(name, file);
            file = null;
        }
    }

    private boolean complete() throws IOException {
        if (entries.isEmpty()) {
            close();
            return false;
        }
        PackFooter.write(entries, buffer);
        drain();
        try {
            requireNonNull(file).close();
        } catch (IOException e) {
            throw cache.onWriteFailed(e);
        }
        file = null;
        return true;
    }

    private void drain() throws IOException {
        send(buffer.array(), 0, buffer.length());
        buffer.truncate(0);
    }

    private void send(byte[] bytes, int offset, int count) throws IOException {
        try {
            if (file == null) {
                file = cache.disk.create(name);
            }
            file.write(bytes, offset, count);
        } catch (IOException e) {
            throw cache.onWriteFailed(e);
        }
    }
}
