package dev.tidewater.tools.chaos;

import dev.tidewater.broker.LocalBroker;
import dev.tidewater.tools.Unchecked;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;

/// Damages the workers' caches and the brokers' data. But for filling, a node must be down meanwhile.
final class Disks implements AutoCloseable {
    private static final String TMPFS_SIZE = "512m";

    private final Path dir;
    private final List<Path> mounted = new CopyOnWriteArrayList<>();

    Disks(Path dir) {
        this.dir = dir;
    }

    private Path cache(String worker) {
        return dir.resolve(worker).resolve("cache");
    }

    /// Puts a cache on a small file system of its own, without which it cannot be filled.
    void mount(String worker) {
        run(
                "mount",
                "-t",
                "tmpfs",
                "-o",
                "size=" + TMPFS_SIZE,
                "tmpfs",
                cache(worker).toString());
        mounted.add(cache(worker));
    }

    void empty(String worker) {
        children(cache(worker)).forEach(child -> Unchecked.run(() -> Utils.delete(child.toFile())));
    }

    /// Swaps in the cache as it was at the last call, or leaves it as it is at the first.
    ///
    /// @return whether there was an older one
    boolean age(String worker) {
        Path older = dir.resolve(worker).resolve("older-cache");
        Path newer = older.resolveSibling("newer-cache");
        boolean swaps = Files.exists(older);
        copy(cache(worker), newer);
        if (swaps) {
            empty(worker);
            copy(older, cache(worker));
        }
        Unchecked.run(() -> {
            Utils.delete(older.toFile());
            Files.move(newer, older);
        });
        return swaps;
    }

    /// Whether a broker has yet to note that it has caught up on an empty disk.
    boolean isLacking(String broker) {
        return Unchecked.get(() -> LocalBroker.isLacking(dir.resolve(broker)));
    }

    void emptyBroker(String broker) {
        Unchecked.run(() -> Utils.delete(brokerData(broker).toFile()));
    }

    void backUpBroker(String broker) {
        Unchecked.run(() -> Utils.delete(backup(broker).toFile()));
        copy(brokerData(broker), backup(broker));
    }

    void restoreBroker(String broker) {
        emptyBroker(broker);
        Unchecked.run(() -> Files.move(backup(broker), brokerData(broker)));
    }

    private Path brokerData(String broker) {
        return dir.resolve(broker).resolve("data");
    }

    private Path backup(String broker) {
        return dir.resolve(broker).resolve("older-data");
    }

    /// Flips a bit in some files, and cuts others short.
    ///
    /// @return how many files it damaged
    long corrupt(String worker, Random random) {
        long damaged = 0;
        for (Path path : tree(cache(worker))) {
            if (Files.isRegularFile(path) && path.toFile().length() > 0 && random.nextBoolean()) {
                Unchecked.run(() -> damage(path, random));
                damaged++;
            }
        }
        return damaged;
    }

    private static void damage(Path path, Random random) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            long at = random.nextLong(file.length());
            if (random.nextInt(4) == 0) {
                file.setLength(at);
            } else {
                file.seek(at);
                int flipped = file.read() ^ (1 << random.nextInt(Byte.SIZE));
                file.seek(at);
                file.write(flipped);
            }
        }
    }

    /// Takes all the space that is free now.
    void fill(String worker) {
        if (!mounted.contains(cache(worker))) {
            throw new IllegalStateException(cache(worker) + " shares its disk, and must not be filled");
        }
        byte[] block = new byte[64 << 10];
        try (OutputStream out =
                Files.newOutputStream(filler(worker), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            while (true) {
                out.write(block);
            }
        } catch (IOException full) {
            // That was the aim.
        }
    }

    void free(String worker) {
        Unchecked.run(() -> Files.deleteIfExists(filler(worker)));
    }

    private Path filler(String worker) {
        return cache(worker).resolve("filler");
    }

    private static void copy(Path from, Path to) {
        for (Path path : tree(from)) {
            Path copy = to.resolve(from.relativize(path));
            Unchecked.get(() -> Files.isDirectory(path) ? Files.createDirectories(copy) : Files.copy(path, copy));
        }
    }

    private static List<Path> tree(Path root) {
        return Stream.concat(Stream.of(root), children(root).stream().flatMap(child -> tree(child).stream()))
                .toList();
    }

    private static List<Path> children(Path folder) {
        return Files.isDirectory(folder)
                ? Unchecked.get(() -> {
                    try (Stream<Path> paths = Files.list(folder)) {
                        return paths.sorted().toList();
                    }
                })
                : List.of();
    }

    private static void run(String... command) {
        Unchecked.run(() -> {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            String said = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            if (process.onExit().join().exitValue() != 0) {
                throw new IllegalStateException("--full-disks needs the right to mount a tmpfs: " + said.strip());
            }
        });
    }

    @Override
    public synchronized void close() {
        mounted.forEach(cache -> run("umount", "--lazy", cache.toString()));
        mounted.clear();
    }
}
