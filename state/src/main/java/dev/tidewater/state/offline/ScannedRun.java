package dev.tidewater.state.offline;

import dev.tidewater.core.state.DamagedCheckpointException;
import dev.tidewater.state.files.RunCursor;
import dev.tidewater.state.format.Range;
import dev.tidewater.state.format.RunIndex;
import dev.tidewater.state.format.RunInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/// One pass over the part of a stored run that lies in a range. Its first requests begin when it is made, and later
/// ones ahead of their need, so that a store's delay is paid once for many.
final class ScannedRun implements RunCursor.Blocks {
    /// The run in the store.
    interface Source {
        byte[] read(int offset, int length) throws IOException;

        DamagedCheckpointException damaged();
    }

    private static final int CHUNK_BYTES = 1 << 20;
    private static final int CHUNKS_AHEAD = 4;

    private final RunInfo info;
    private final Range range;
    private final Source source;
    private final Executor readers;
    /// By their numbers, those that have been asked for and not passed.
    private final NavigableMap<Integer, CompletableFuture<byte[]>> chunks = new TreeMap<>();

    /// Where the blocks of the range end.
    private int endOffset;

    ScannedRun(RunInfo info, Range range, Source source, Executor readers) {
        this.info = info;
        this.range = range;
        this.source = source;
        this.readers = readers;
        askFor(info.indexOffset(), info.length());
        if (range.equals(info.range())) {
            askFor(0, Math.min(CHUNKS_AHEAD * CHUNK_BYTES, info.length()));
        }
    }

    RunCursor cursor() throws IOException {
        byte[] bytes = new byte[info.indexLength()];
        copy(info.indexOffset(), bytes.length, bytes);
        RunIndex index = RunIndex.parse(bytes, info);
        if (index == null) {
            throw source.damaged();
        }
        endOffset = index.start(index.blockOf(range.to() - 1) + 1);
        readAhead(index.start(index.blockOf(range.from())));
        return new RunCursor(index, this, range, new byte[0]);
    }

    @Override
    public void read(RunIndex index, int first, int end, byte[] into) throws IOException {
        readAhead(index.start(first));
        copy(index.start(first), index.start(end) - index.start(first), into);
        if (!index.verifies(into, first, end)) {
            throw source.damaged();
        }
    }

    private void readAhead(int offset) {
        chunks.headMap(offset / CHUNK_BYTES).clear();
        askFor(offset, (int) Math.min((long) offset + (CHUNKS_AHEAD - 1) * CHUNK_BYTES, endOffset));
    }

    private void askFor(int from, int to) {
        for (int number = from / CHUNK_BYTES; number < Math.ceilDiv(to, CHUNK_BYTES); number++) {
            var _ = chunk(number);
        }
    }

    private CompletableFuture<byte[]> chunk(int number) {
        return chunks.computeIfAbsent(number, _ -> CompletableFuture.supplyAsync(() -> fetch(number), readers));
    }

    private byte[] fetch(int number) {
        try {
            return source.read(number * CHUNK_BYTES, Math.min(CHUNK_BYTES, info.length() - number * CHUNK_BYTES));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void copy(int offset, int length, byte[] into) throws IOException {
        for (int done = 0; done < length; ) {
            byte[] chunk = await(chunk((offset + done) / CHUNK_BYTES));
            int at = (offset + done) % CHUNK_BYTES;
            int count = Math.min(chunk.length - at, length - done);
            System.arraycopy(chunk, at, into, done, count);
            done += count;
        }
    }

    private static byte[] await(CompletableFuture<byte[]> chunk) throws IOException {
        try {
            return chunk.join();
        } catch (CompletionException e) {
            switch (e.getCause()) {
                case UncheckedIOException cause -> throw cause.getCause();
                case RuntimeException cause -> throw cause;
                case null, default -> throw e;
            }
        }
    }
}
