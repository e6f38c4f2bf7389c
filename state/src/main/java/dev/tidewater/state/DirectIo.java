package dev.tidewater.state;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/// Reads and writes files past the page cache, in the whole aligned blocks that this demands.
///
/// Where memory is short, each cached page has to be won from another. That costs more than the I/O itself, and
/// stalls whichever thread needs a page next, an event thread too.
final class DirectIo {
    static final int BLOCK_BYTES = 4096;

    private static final int BUFFER_BYTES = 512 << 10;

    private DirectIo() {}

    /// Not every file system can. `file` is any that exists on it.
    static boolean worksOn(Path file) {
        try (var _ = open(file)) {
            return BLOCK_BYTES % Files.getFileStore(file).getBlockSize() == 0;
        } catch (IOException | UnsupportedOperationException e) {
            return false;
        }
    }

    static FileChannel open(Path file) throws IOException {
        return FileChannel.open(file, StandardOpenOption.READ, ExtendedOpenOption.DIRECT);
    }

    static FileChannel create(Path file) throws IOException {
        return FileChannel.open(
                file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE, ExtendedOpenOption.DIRECT);
    }

    static long roundDown(long offset) {
        return offset & -BLOCK_BYTES;
    }

    static long roundUp(long offset) {
        return roundDown(offset + BLOCK_BYTES - 1);
    }

    static void readFully(FileChannel file, long offset, byte[] into, int length) throws IOException {
        long end = offset + length;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment blocks =
                    arena.allocate(Math.min(roundUp(end) - roundDown(offset), BUFFER_BYTES), BLOCK_BYTES);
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
        }
    }

    /// Writes a new file from its start. Only closing writes the last bytes, and it leaves the channel open.
    static final class Output extends OutputStream {
        private final FileChannel file;
        private final long address = Memory.allocate(BLOCK_BYTES, BUFFER_BYTES);
        private int filled;
        private long written;
        private boolean closed;

        Output(FileChannel file) {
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
                MemorySegment.copy(bytes, offset + done, Memory.ALL, ValueLayout.JAVA_BYTE, address + filled, count);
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
                    Memory.ALL.asSlice(address + filled, roundUp(filled) - filled).fill((byte) 0);
                    drain();
                    file.truncate(written);
                } finally {
                    Memory.free(address);
                }
            }
        }

        private void drain() throws IOException {
            ByteBuffer buffer = Memory.ALL.asSlice(address, roundUp(filled)).asByteBuffer();
            while (buffer.hasRemaining()) {
                file.write(buffer, written + buffer.position());
            }
            written += filled;
            filled = 0;
        }
    }
}
