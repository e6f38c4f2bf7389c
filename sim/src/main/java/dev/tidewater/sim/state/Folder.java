package dev.tidewater.sim.state;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/// Files in memory.
final class Folder {
    final Map<String, byte[]> files = new TreeMap<>();

    byte[] get(String name) throws NoSuchFileException {
        byte[] bytes = files.get(name);
        if (bytes == null) {
            throw new NoSuchFileException(name);
        }
        return bytes;
    }

    void read(String name, long offset, byte[] into, int length) throws IOException {
        byte[] bytes = get(name);
        if (offset + length > bytes.length) {
            throw new EOFException(name);
        }
        System.arraycopy(bytes, (int) offset, into, 0, length);
    }

    /// Changes every 64th byte of some files.
    void corrupt(Predicate<String> which) {
        files.replaceAll((name, bytes) -> {
            byte[] copy = bytes.clone();
            for (int at = 16; at < copy.length && which.test(name); at += 64) {
                copy[at] = (byte) (copy[at] + 1);
            }
            return copy;
        });
    }
}
