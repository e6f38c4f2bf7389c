package dev.tidewater.node.local;

import dev.tidewater.core.model.Json;
import dev.tidewater.node.Role;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.ConfigFile;
import dev.tidewater.node.config.PrivateFiles;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.UserError;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/// The note in a store of which folder holds its brokers. A copy of that folder is the same job with other logs, and
/// would put its own state in the place of the original's.
///
/// @param inode of the folder's lock file, which a move within a file system keeps and a copy does not
/// @param path where the folder was when it was last started
/// @param host the name of its machine, which tells it from a clone of the whole disk that runs elsewhere
record StoreHome(long inode, String path, @Nullable String host) {
    private static final String FOLDER = "home";
    private static final String NAME = "folder";
    private static final String RECEIPT = ".home";
    private static final Path HOST_NAME = Path.of("/proc/sys/kernel/hostname");

    /// Refuses a copy of a folder that an earlier release ran, and so never noted in its store. Until one of its nodes
    /// starts, a copy still lists those of the original.
    static void refuseUnnotedCopy(Directory directory, ConfigFile file) {
        if (LocalConfig.nodes(file, Role.BROKER).isEmpty()
                || Files.exists(directory.root().resolve(RECEIPT))) {
            return;
        }
        for (Directory.Node node : directory.nodes()) {
            Directory original = new Directory(Path.of(node.data()).resolveSibling("."));
            if (!original.root().equals(directory.root())
                    && original.holdsCluster()
                    && storeOf(original.readConfig()).equals(storeOf(file))) {
                throw new UserError(("%s is a copy of the cluster in %s, and would overwrite its state in the store %s."
                                + " To try the copy out, copy the store too, and add --set store-route=THAT_COPY."
                                + " If the other will never run again, rename or delete it.")
                        .formatted(directory.root(), original.root(), storeOf(file)));
            }
        }
    }

    private static String storeOf(ConfigFile file) {
        Config config = file.config(ConfigFile.ALL);
        return config.find(Setting.STORE_ROUTE).map(config::locate).orElseGet(config::store);
    }

    /// As [#claim], unless this very folder has made one. A node must be able to start while the store is away.
    static void claimOnce(Directory directory, ConfigFile file) {
        try {
            Path receipt = directory.root().resolve(RECEIPT);
            if (!Files.exists(receipt)
                    || !Files.readString(receipt).equals(of(directory).text())) {
                claim(directory, file);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /// Notes a folder with brokers in its store, or refuses if the store is another folder's.
    static void claim(Directory directory, ConfigFile file) {
        if (LocalConfig.nodes(file, Role.BROKER).isEmpty()) {
            return;
        }
        String url = storeOf(file);
        try (CheckpointStore store = CheckpointStore.attach(url)) {
            Path root = directory.root();
            StoreHome own = of(directory);
            StoreHome noted = read(store);
            if (noted != null && own.isCopyOf(noted) && !isInside(url, root)) {
                throw new UserError(
                        ("%s is a copy of the cluster that last ran in %s on %s, and would overwrite its state in the store %s."
                                        + " To try the copy out, copy the store too, and add --set store-route=THAT_COPY."
                                        + " Then, or if the other will never run again, delete %s/%s from the store that this one is to use.")
                                .formatted(root, noted.path, noted.host, store, FOLDER, NAME));
            }
            if (!own.equals(noted)) {
                store.put(FOLDER, NAME, out -> out.write(Json.write(own)));
            }
            PrivateFiles.replace(root.resolve(RECEIPT), own.text());
        } catch (IOException e) {
            throw new UserError("Cannot use the store %s: %s".formatted(url, e.getMessage()), e);
        }
    }

    /// A clone of a disk keeps the inodes. But unlike a move, it leaves the folder where it was.
    private boolean isCopyOf(StoreHome noted) throws IOException {
        if (inode != noted.inode || (noted.host != null && !noted.host.equals(host))) {
            return true;
        }
        Directory before = new Directory(Path.of(noted.path));
        return Files.exists(before.lockFile())
                && !before.root().toRealPath().equals(Path.of(path).toRealPath())
                && of(before).inode == inode;
    }

    private static StoreHome of(Directory directory) throws IOException {
        return new StoreHome(
                (Long) Files.getAttribute(directory.lockFile(), "unix:ino"),
                directory.root().toString(),
                Files.readString(HOST_NAME).strip());
    }

    private String text() {
        return inode + " " + host + " " + path + System.lineSeparator();
    }

    private static @Nullable StoreHome read(CheckpointStore store) throws IOException {
        try {
            return Json.read(store.get(FOLDER, NAME), StoreHome.class);
        } catch (NoSuchFileException e) {
            return null;
        }
    }

    /// Such a store has been copied with the folder.
    private static boolean isInside(String url, Path root) {
        return !url.startsWith("s3://")
                && new Directory(url.startsWith("file:") ? Path.of(URI.create(url)) : Path.of(url))
                        .root()
                        .startsWith(root);
    }
}
