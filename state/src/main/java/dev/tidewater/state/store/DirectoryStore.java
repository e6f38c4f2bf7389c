package dev.tidewater.state.store;

import dev.tidewater.state.disk.DirectIo;
import dev.tidewater.state.disk.DirectoryDisk;
import dev.tidewater.state.disk.Folders;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// A store in a directory that all workers can reach. A file is synced, renamed into place, and its folder synced.
final class DirectoryStore implements CheckpointStore {
    /// Tells a store that has lost a file from one that is not mounted, where every file seems lost.
    private static final String MARKER = "tidewater-store";

    private final Path root;
    private final Set<String> durableFolders = ConcurrentHashMap.newKeySet();
    private volatile boolean avoidsPageCache;

    DirectoryStore(Path directory) {
        root = directory.toAbsolutePath();
    }

    /// Makes the directory a store, unless it is one.
    void create() throws IOException {
        if (!Files.exists(root.resolve(MARKER))) {
            create(root);
            Files.write(root.resolve(MARKER), new byte[0]);
            sync(root.resolve(MARKER));
            sync(root);
        }
    }

    @Override
    public void put(String folder, String name, Content content) throws IOException {
        requirePresent();
        Path directory = root.resolve(folder);
        if (!durableFolders.contains(folder) || !Files.isDirectory(directory)) {
            Folders.createPrivate(directory);
            sync(root);
            durableFolders.add(folder);
        }
        Path temporary = directory.resolve(name + "." + UUID.randomUUID() + ".tmp");
        try {
            write(temporary, content);
            Files.move(temporary, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporary);
        }
        sync(directory);
    }

    @Override
    public void avoidPageCache() {
        avoidsPageCache = DirectIo.worksOn(root.resolve(MARKER));
    }

    @Override
    public byte[] get(String folder, String name) throws IOException {
        try (FileChannel file = openFile(folder, name, false)) {
            byte[] bytes = new byte[Math.toIntExact(file.size())];
            DirectoryDisk.readFully(file, 0, bytes, bytes.length);
            return bytes;
        }
    }

    @Override
    public void read(String folder, String name, long offset, byte[] into, int length) throws IOException {
        boolean direct = avoidsPageCache;
        try (FileChannel file = openFile(folder, name, direct)) {
            if (direct) {
                DirectIo.readFully(file, offset, into, length);
            } else {
                DirectoryDisk.readFully(file, offset, into, length);
            }
        }
    }

    @Override
    public List<String> list(String folder) throws IOException {
        // A marker in a folder is that of another store, which lies there.
        return namesIn(root.resolve(folder), path -> !path.endsWith(MARKER) && !Files.isDirectory(path));
    }

    private List<String> namesIn(Path directory, Predicate<Path> isWanted) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(isWanted)
                    .map(file -> file.getFileName().toString())
                    .sorted()
                    .toList();
        } catch (NoSuchFileException e) {
            requirePresent();
            return List.of();
        }
    }

    @Override
    public List<String> folders() throws IOException {
        return namesIn(root, Files::isDirectory);
    }

    @Override
    public void delete(String folder, String name) throws IOException {
        Files.deleteIfExists(root.resolve(folder).resolve(name));
    }

    @Override
    public void removeIfEmpty() throws IOException {
        List<Path> left;
        try (Stream<Path> paths = Files.walk(root)) {
            left = paths.toList();
        }
        if (left.stream().allMatch(path -> Files.isDirectory(path) || path.equals(root.resolve(MARKER)))) {
            for (Path path : left.reversed()) {
                Files.deleteIfExists(path);
            }
        }
    }

    @Override
    public String toString() {
        return root.toString();
    }

    private void write(Path path, Content content) throws IOException {
        if (avoidsPageCache) {
            try (FileChannel file = DirectIo.create(path)) {
                try (OutputStream out = new DirectIo.Output(file)) {
                    content.writeTo(out);
                }
                file.force(true);
            }
        } else {
            try (FileChannel file = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
                OutputStream out = new BufferedOutputStream(DirectoryDisk.outputTo(file), 64 << 10);
                content.writeTo(out);
                out.flush();
                file.force(true);
            }
        }
    }

    /// Tries twice, in case the store came back between the first try and the look at the marker.
    private FileChannel openFile(String folder, String name, boolean direct) throws IOException {
        Path file = root.resolve(folder).resolve(name);
        try {
            return direct ? DirectIo.open(file) : FileChannel.open(file);
        } catch (NoSuchFileException e) {
            requirePresent();
            return direct ? DirectIo.open(file) : FileChannel.open(file);
        }
    }

    private void requirePresent() throws IOException {
        if (!Files.exists(root.resolve(MARKER))) {
            throw new IOException("its directory is missing, or lacks the file " + MARKER);
        }
    }

    private static void create(Path directory) throws IOException {
        Path parent = directory.getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            create(parent);
            Files.createDirectories(directory);
            sync(parent);
        }
    }

    private static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
