package dev.tidewater.node.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.tidewater.core.model.Json;
import dev.tidewater.node.config.ConfigFile;
import dev.tidewater.node.config.PrivateFiles;
import dev.tidewater.node.config.UserError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/// The files of a local cluster.
public final class Directory {
    static final String TOKEN = "token";
    static final String JOB_JAR = "job.jar";
    static final String STORE = "store";

    /// What `cluster.json` holds.
    public record Listing(int version, String kafka, String api, List<Node> nodes) {
        static final int VERSION = 1;
    }

    /// A node that has been started. It keeps its pid here when it ends.
    public record Node(String name, String role, long pid, String data, String log) {}

    private final Path root;

    /// Links are resolved, so that every way to the directory names its nodes alike.
    public Directory(Path dir) {
        try {
            root = dir.toFile().getCanonicalFile().toPath();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public Path root() {
        return root;
    }

    public Path configFile() {
        return root.resolve("tidewater.conf");
    }

    public boolean holdsCluster() {
        return Files.exists(configFile());
    }

    public ConfigFile readConfig() {
        if (!holdsCluster()) {
            throw new UserError("There is no cluster in %s. `tidewater up --dir %s` makes one.".formatted(root, root));
        }
        return ConfigFile.read(configFile());
    }

    Path data(String node) {
        return root.resolve(node);
    }

    Path listingFile() {
        return root.resolve("cluster.json");
    }

    Path lockFile() {
        return root.resolve(".lock");
    }

    List<Node> nodes() {
        try {
            if (!Files.exists(listingFile())) {
                return List.of();
            }
            Listing listing = Json.read(Files.readAllBytes(listingFile()), Listing.class);
            if (listing.version() != Listing.VERSION) {
                throw new UserError("%s has format %d. Use the Tidewater that started this cluster."
                        .formatted(listingFile(), listing.version()));
            }
            return listing.nodes();
        } catch (IOException | UncheckedIOException e) {
            throw new UserError(listingFile() + " is unreadable. Stop its nodes yourself, then delete it.", e);
        }
    }

    void write(Listing listing) {
        PrivateFiles.replace(listingFile(), new String(Json.write(listing), UTF_8) + "\n");
    }

    /// Runs a change while no other command changes this cluster.
    void locked(Runnable change) {
        try {
            Files.createDirectories(requireNonNullElse(root.getParent(), root));
            // The brokers' files hold the job's secret and its events, and the store holds its state.
            Files.createDirectories(
                    root, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            Files.createDirectories(root.resolve("logs"));
            try (FileChannel lock = FileChannel.open(lockFile(), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                lock.lock();
                change.run();
            }
        } catch (IOException e) {
            throw new UserError("Cannot use %s as a cluster's directory: %s".formatted(root, e), e);
        }
    }

    /// Deletes a file or a whole folder, if it is there.
    public static void delete(Path path) {
        if (Files.exists(path)) {
            try (Stream<Path> all = Files.walk(path)) {
                for (Path each : all.sorted(Comparator.reverseOrder()).toList()) {
                    Files.deleteIfExists(each);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /// The cluster runs its own copy, so that the author's next build cannot change the code under it.
    void keepJar(Path jar) {
        try {
            PrivateFiles.replace(root().resolve(JOB_JAR), Files.readAllBytes(jar));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
