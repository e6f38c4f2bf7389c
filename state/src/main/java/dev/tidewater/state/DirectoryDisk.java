package dev.tidewater.state;

import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/// A [Disk] in a directory, with a bounded number of files kept open for reading.
final class DirectoryDisk implements Disk {
    private static final int MAX_OPEN_FILES = 1024;

    private final Path directory;
    private final Map<String, FileChannel> open = new ConcurrentHashMap<>();

    DirectoryDisk(Path directory) {
        this.directory = directory;
    }

    static void readFully(FileChannel file, long offset, byte[] into, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(into, 0, length);
        while (buffer.hasRemaining()) {
            if (file.read(buffer, offset + buffer.position()) < 0) {
                throw new EOFException("the file ends before byte " + (offset + length));
            }
        }
    }

    @Override
    public Map<String, Long> list() throws IOException {
        Map<String, Long> lengths = new TreeMap<>();
        try (Stream<Path> files = Files.list(Files.createDirectories(directory))) {
            for (Path file : files.toList()) {
                lengths.put(file.getFileName().toString(), Files.size(file));
            }
        }
        return lengths;
    }

    /// Makes the directory again if somebody has wiped it.
    @Override
    public OutputStream create(String name) throws IOException {
        return Files.newOutputStream(Files.createDirectories(directory).resolve(name), StandardOpenOption.CREATE_NEW);
    }

    @Override
    public void read(String name, long offset, byte[] into, int length) throws IOException {
        while (true) {
            FileChannel file = open.get(name);
            if (file == null) {
                file = openFile(name);
            }
            try {
                readFully(file, offset, into, length);
                return;
            } catch (ClosedChannelException e) {
                // Another thread closed it to make room.
                open.remove(name, file);
                if (Thread.currentThread().isInterrupted()) {
                    throw e;
                }
            }
        }
    }

    @Override
    public void delete(String name) throws IOException {
        Files.deleteIfExists(directory.resolve(name));
        closeFile(name);
    }

    @Override
    public synchronized void close() throws IOException {
        for (String name : open.keySet()) {
            closeFile(name);
        }
    }

    @Override
    public String toString() {
        return directory.toString();
    }

    private synchronized FileChannel openFile(String name) throws IOException {
        FileChannel file = open.get(name);
        if (file == null) {
            if (open.size() >= MAX_OPEN_FILES) {
                // Names are random, so this closes a random file.
                closeFile(open.keySet().stream()
                        .skip(Math.floorMod(name.hashCode(), MAX_OPEN_FILES / 2))
                        .findFirst()
                        .orElse(name));
            }
            file = FileChannel.open(directory.resolve(name));
            open.put(name, file);
        }
        return file;
    }

    private void closeFile(String name) throws IOException {
        FileChannel file;
        synchronized (this) {
            file = open.remove(name);
        }
        if (file != null) {
            file.close();
        }
    }
}
