package dev.tidewater.state.disk;

import dev.tidewater.state.memory.Memory;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/// Reads and writes files past the page cache, in the whole aligned blocks that this demands.
///
/// Where memory is short, each cached page has to be won from another. That costs more than the I/O itself, and
/// stalls whichever thread needs a page next, an event thread too.
public final class DirectIo {
    static final int BLOCK_BYTES = 4096;

    private static final int BUFFER_BYTES = 256 << 10;
    /// Kept for the process's life, since the C library reuses aligned memory badly. There are as many as were ever
    /// in use at once.
    private static final Deque<MemorySegment> SPARE_BUFFERS = new ConcurrentLinkedDeque<>();

    private static final OpenOption DIRECT = directOption();

    private DirectIo() {}

    /// The JDK exports it, but naming it in code draws a warning that nothing suppresses.
    private static OpenOption directOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this JDK has no direct I/O", e);
        }
    }

    /// Not every file system can. `file` is any that exists on it.
    public static boolean worksOn(Path file) {
        try (var _ = open(file)) {
            return BLOCK_BYTES % Files.getFileStore(file).getBlockSize() == 0;
        } catch (IOException | UnsupportedOperationException e) {
            return false;
        }
    }

    public static FileChannel open(Path file) throws IOException {
        return FileChannel.open(file, StandardOpenOption.READ, DIRECT);
    }

    public static FileChannel create(Path file) throws IOException {
        return FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE, DIRECT);
    }

    static long roundDown(long offset) {
        return offset & -BLOCK_BYTES;
    }

    static long roundUp(long offset) {
        return roundDown(offset + BLOCK_BYTES - 1);
    }

    public static void readFully(FileChannel file, long offset, byte[] into, int length) throws IOException {
        long end = offset + length;
        MemorySegment blocks = takeBuffer();
        try {
            for (long at = offset; at < end; ) {
                long start = roundDown(at);
                ByteBuffer buffer = blocks.asByteBuffer();
                buffer.limit((int) Math.min(buffer.capacity(), roundUp(end) - start));
                int count = (int) (Math.min(start + file.read(buffer, start), end) - at);
                if (count <= 0) {
                    throw new EOFException("the file ends before byte " + end);
                }
                MemorySegment.copy(blocks, ValueLayout.JAVA_BYTE, at - start, into, (int) (at - offset), count);
                at += count;
            }
        } finally {
            SPARE_BUFFERS.addFirst(blocks);
        }
    }

    private static MemorySegment takeBuffer() {
        MemorySegment spare = SPARE_BUFFERS.pollFirst();
        return spare != null ? spare : Memory.ALL.asSlice(Memory.allocate(BLOCK_BYTES, BUFFER_BYTES), BUFFER_BYTES);
    }

    /// Writes a new file from its start. Only closing writes the last bytes, and it leaves the channel open.
    public static final class Output extends OutputStream {
        private final FileChannel file;
        private final MemorySegment blocks = takeBuffer();
        private int filled;
        private long written;
        private boolean closed;

        public Output(FileChannel file) {
            this.file = file;
        }

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            if (closed) {
                throw new IOException("the file is closed");
            }
            for (int done = 0, count; done < length; done += count) {
                count = Math.min(length - done, BUFFER_BYTES - filled);
                MemorySegment.copy(bytes, offset + done, blocks, ValueLayout.JAVA_BYTE, filled, count);
                filled += count;
                if (filled == BUFFER_BYTES) {
                    drain();
                }
            }
        }

        @Override
        public void close() throws IOException {
            if (!closed) {
                closed = true;
                try {
                    blocks.asSlice(filled, roundUp(filled) - filled).fill((byte) 0);
                    drain();
                    file.truncate(written);
                } finally {
                    SPARE_BUFFERS.addFirst(blocks);
                }
            }
        }

        private void drain() throws IOException {
            ByteBuffer buffer = blocks.asSlice(0, roundUp(filled)).asByteBuffer();
            while (buffer.hasRemaining()) {
                file.write(buffer, written + buffer.position());
            }
            written += filled;
            filled = 0;
        }
    }
}
