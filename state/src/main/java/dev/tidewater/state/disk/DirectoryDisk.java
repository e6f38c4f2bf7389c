package dev.tidewater.state.disk;

import static java.util.Objects.requireNonNullElse;

import java.io.EOFException;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A [Disk] in a directory, with a bounded number of files kept open for reading.
///
/// New files go through the page cache while those that did are within an allowance, and otherwise past it.
public final class DirectoryDisk implements Disk {
    private static final int MAX_OPEN_FILES = 1024;
    /// The JDK keeps, for each thread, a native buffer as large as the most that it ever gave a channel at once.
    private static final int MOST_BYTES_AT_ONCE = 256 << 10;

    private static final String PROBE = "direct-io-probe";

    private final Path directory;
    private final Map<String, FileChannel> open = new ConcurrentHashMap<>();
    /// The lengths of the files that go through the page cache.
    private final Map<String, Long> cached = new ConcurrentHashMap<>();

    private final AtomicLong allowanceLeft;
    private final @Nullable BatchReader batches;
    private final WriteBehind writeBehind = new WriteBehind();

    public DirectoryDisk(Path directory, long pageCacheBytes) throws IOException {
        this.directory = directory;
        Path probe = Files.write(Folders.createPrivate(directory).resolve(PROBE), new byte[0]);
        boolean mayBypass = DirectIo.worksOn(probe);
        Files.delete(probe);
        allowanceLeft = new AtomicLong(mayBypass ? pageCacheBytes : Long.MAX_VALUE);
        batches = BatchReader.of(directory);
        list().forEach((name, length) -> {
            if (allowanceLeft.get() > 0) {
                noteCached(name, length);
            }
        });
    }

    public static void readFully(FileChannel file, long offset, byte[] into, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(into, 0, length);
        while (buffer.position() < length) {
            buffer.limit(buffer.position() + Math.min(length - buffer.position(), MOST_BYTES_AT_ONCE));
            if (file.read(buffer, offset + buffer.position()) < 0) {
                throw new EOFException("the file ends before byte " + (offset + length));
            }
        }
    }

    /// A stream to a file, which takes little native memory however much is written at once.
    public static OutputStream outputTo(FileChannel file) {
        return new FilterOutputStream(Channels.newOutputStream(file)) {
            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                for (int done = 0; done < length; done += MOST_BYTES_AT_ONCE) {
                    out.write(bytes, offset + done, Math.min(length - done, MOST_BYTES_AT_ONCE));
                }
            }
        };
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
        Path path = Files.createDirectories(directory).resolve(name);
        boolean isCached = allowanceLeft.get() > 0;
        FileChannel file = isCached
                ? FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)
                : DirectIo.create(path);
        return new FilterOutputStream(isCached ? outputTo(file) : new DirectIo.Output(file)) {
            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                if (isCached) {
                    noteCached(name, length);
                }
                out.write(bytes, offset, length);
            }

            @Override
            public void close() throws IOException {
                try (file) {
                    out.close();
                }
                writeBehind.add(path, cached.getOrDefault(name, 0L));
            }
        };
    }

    @Override
    public void read(String name, long offset, byte[] into, int length) throws IOException {
        while (true) {
            FileChannel file = open.get(name);
            if (file == null) {
                file = openFile(name);
            }
            try {
                if (cached.containsKey(name)) {
                    readFully(file, offset, into, length);
                } else {
                    DirectIo.readFully(file, offset, into, length);
                }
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
    public void readAll(List<Read> reads) {
        if (batches != null) {
            batches.read(reads.stream()
                    .filter(read -> !cached.containsKey(read.name))
                    .toList());
        }
        Disk.super.readAll(reads);
    }

    @Override
    public OptionalLong freeBytes() throws IOException {
        return OptionalLong.of(
                Files.getFileStore(Files.createDirectories(directory)).getUsableSpace());
    }

    @Override
    public void delete(String name) throws IOException {
        Files.deleteIfExists(directory.resolve(name));
        closeFile(name);
        if (batches != null) {
            batches.forget(name);
        }
        allowanceLeft.addAndGet(requireNonNullElse(cached.remove(name), 0L));
    }

    @Override
    public synchronized void close() throws IOException {
        writeBehind.close();
        if (batches != null) {
            batches.close();
        }
        for (String name : open.keySet()) {
            closeFile(name);
        }
    }

    @Override
    public String toString() {
        return directory.toString();
    }

    private void noteCached(String name, long bytes) {
        cached.merge(name, bytes, Long::sum);
        allowanceLeft.addAndGet(-bytes);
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
            Path path = directory.resolve(name);
            file = cached.containsKey(name) ? FileChannel.open(path) : DirectIo.open(path);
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
