package dev.tidewater.node.job;

import dev.tidewater.node.Waits;
import dev.tidewater.node.config.UserError;
import dev.tidewater.state.disk.DirectoryDisk;
import dev.tidewater.state.format.Checksums;
import dev.tidewater.state.store.CheckpointStore;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The store's jars and recipes, each named by its SHA-256, and the job's first jar, named by its fingerprint. A node
/// keeps a copy of each that it has read or written, and puts back those that the store loses. The name vouches for the
/// bytes, so any node may. Thread-safe.
final class VersionFiles {
    private static final Logger LOG = LoggerFactory.getLogger(VersionFiles.class);
    private static final String FOLDER = "versions";
    private static final String FIRST = "first-";
    private static final Duration LIST_EVERY = Duration.ofSeconds(15);
    /// Wrong bytes show only to a reader, and jars are large.
    private static final int LISTS_PER_READ = 40;

    private final String url;
    /// They stay open, and so outlast an emptied folder.
    private final Map<String, FileChannel> copies = new ConcurrentHashMap<>();

    private volatile @Nullable Path copyFolder;

    VersionFiles(String url) {
        this.url = url;
    }

    static String nameOf(byte[] content) {
        return Checksums.sha256(content);
    }

    /// The job's record has only the fingerprint of its first jar.
    static String nameOfFirst(String fingerprint) {
        return FIRST + fingerprint.substring(fingerprint.indexOf(':') + 1);
    }

    private static boolean isNameOf(String name, byte[] content) throws IOException {
        if (!name.startsWith(FIRST)) {
            return nameOf(content).equals(name);
        }
        Path jar = Files.createTempFile("tidewater-", ".jar");
        try {
            return nameOfFirst(JobCode.fingerprint(Files.write(jar, content))).equals(name);
        } catch (ZipException | EOFException | IllegalArgumentException _) {
            return false;
        } finally {
            Files.delete(jar);
        }
    }

    /// Takes a jar that is on this machine for its copy of the job's first, which [#mend] then stores.
    void holdFirst(String fingerprint, Path jar) throws IOException {
        copies.put(nameOfFirst(fingerprint), FileChannel.open(jar));
    }

    /// Returns its name.
    String put(byte[] content) {
        String name = nameOf(content);
        try (CheckpointStore store = CheckpointStore.attach(url)) {
            store.put(FOLDER, name, out -> out.write(content));
        } catch (IOException e) {
            throw new UserError("Cannot write the job's version to the store %s: %s".formatted(url, e), e);
        }
        keep(name, content);
        return name;
    }

    byte[] get(String name) {
        if (!name.matches("(" + FIRST + ")?[0-9a-f]{64}")) {
            throw new UserError("A version's id is 64 hexadecimal digits.");
        }
        byte[] content = copyOf(name);
        if (content != null) {
            return content;
        }
        try (CheckpointStore store = CheckpointStore.attach(url)) {
            content = store.get(FOLDER, name);
            if (!isNameOf(name, content)) {
                throw new UserError("%s/%s in the store %s is damaged. Put back the file that has this %s."
                        .formatted(FOLDER, name, url, name.startsWith(FIRST) ? "fingerprint" : "SHA-256"));
            }
        } catch (IOException e) {
            throw new UserError("Cannot read a version of the job from the store %s: %s".formatted(url, e), e);
        }
        keep(name, content);
        return content;
    }

    /// Takes over those that an earlier process left there.
    void keepCopiesIn(Path folder) {
        copyFolder = folder;
        try (Stream<Path> left = Files.list(Files.createDirectories(folder))) {
            for (Path path : left.toList()) {
                copies.put(path.getFileName().toString(), FileChannel.open(path));
            }
        } catch (IOException e) {
            LOG.warn("This node cannot read its copies of {}: {}", FOLDER, e.toString());
        }
    }

    /// Null unless it has a sound one. Any other is forgotten, so that it is made again.
    private synchronized byte @Nullable [] copyOf(String name) {
        FileChannel copy = copies.get(name);
        if (copy == null) {
            return null;
        }
        try {
            byte[] content = new byte[Math.toIntExact(copy.size())];
            DirectoryDisk.readFully(copy, 0, content, content.length);
            if (isNameOf(name, content)) {
                return content;
            }
            copy.close();
        } catch (IOException e) {
            LOG.warn("This node cannot read its copy of {}/{}: {}", FOLDER, name, e.toString());
        }
        copies.remove(name);
        return null;
    }

    private synchronized void keep(String name, byte[] content) {
        Path folder = copyFolder;
        if (folder != null && !copies.containsKey(name)) {
            try {
                Path path = Files.createDirectories(folder).resolve(name);
                try (var out = DirectoryDisk.outputTo(FileChannel.open(
                        path,
                        StandardOpenOption.CREATE,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.TRUNCATE_EXISTING))) {
                    out.write(content);
                }
                copies.put(name, FileChannel.open(path));
            } catch (IOException e) {
                LOG.warn("This node keeps no copy of {}/{}: {}", FOLDER, name, e.toString());
            }
        }
    }

    void mendForEver() {
        for (long round = 0; ; round++) {
            try {
                mend(round % LISTS_PER_READ == 0);
            } catch (IOException e) {
                LOG.debug("The versions in the store are checked later", e);
            }
            Waits.sleep(LIST_EVERY);
        }
    }

    /// Puts back the files that are gone, and with `reads` those that have wrong bytes.
    void mend(boolean reads) throws IOException {
        if (copies.isEmpty()) {
            return;
        }
        try (CheckpointStore store = CheckpointStore.attach(url)) {
            List<String> listed = store.list(FOLDER);
            for (String name : copies.keySet()) {
                if (!listed.contains(name) || (reads && !isNameOf(name, store.get(FOLDER, name)))) {
                    byte[] content = copyOf(name);
                    if (content != null) {
                        store.put(FOLDER, name, out -> out.write(content));
                        if (name.startsWith(FIRST) && !listed.contains(name)) {
                            LOG.debug("The job's first jar has been stored");
                        } else {
                            LOG.warn("{}/{} was corrupt or gone in the store, and has been put back", FOLDER, name);
                        }
                    }
                }
            }
        }
    }
}
