package dev.tidewater.state.disk;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/// The flat folder of a worker's local files. Nothing in it has to survive a crash. Thread-safe.
///
/// `toString` names it in error messages.
public interface Disk {
    /// The most reads that [#readAll] takes.
    int MAX_READS = 64;

    /// One of several reads that are made together. It is `done` once `into` is full.
    final class Read {
        final String name;
        final long offset;
        public final byte[] into;
        public boolean done;

        Read(String name, long offset, int length) {
            this.name = name;
            this.offset = offset;
            into = new byte[length];
        }
    }

    /// Every file's name and length.
    Map<String, Long> list() throws IOException;

    OutputStream create(String name) throws IOException;

    /// Fills the first `length` bytes of `into`, or throws.
    void read(String name, long offset, byte[] into, int length) throws IOException;

    /// Makes the reads that are not done yet, in any order. Those that fail stay undone.
    default void readAll(List<Read> reads) {
        reads.forEach(this::readAlone);
    }

    /// The same for one.
    default void readAlone(Read read) {
        try {
            if (!read.done) {
                read(read.name, read.offset, read.into, read.into.length);
                read.done = true;
            }
        } catch (IOException e) {
            // The caller finds out why when it reads that part of the file in the usual way.
        }
    }

    /// The room left for more files, if that is known.
    default OptionalLong freeBytes() throws IOException {
        return OptionalLong.empty();
    }

    /// Does nothing if the file is gone.
    void delete(String name) throws IOException;

    default void close() throws IOException {}
}
