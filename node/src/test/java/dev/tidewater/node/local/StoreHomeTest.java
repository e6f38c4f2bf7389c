package dev.tidewater.node.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidewater.node.config.ConfigFile;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreHomeTest {
    @TempDir
    Path dir;

    @Test
    void aCopyIsRefusedAndAMovedFolderIsNot() throws IOException {
        Path store = dir.resolve("store");
        found(dir.resolve("live"), store.toString());
        copy(dir.resolve("live"), dir.resolve("copy"));

        assertThatThrownBy(() ->
                        LocalCluster.attached(dir.resolve("copy"), _ -> {}).start("coordinator-0"))
                .hasMessageContaining("is a copy of");
        Files.move(dir.resolve("live"), dir.resolve("moved"));
        claim(dir.resolve("moved"));

        Files.delete(store.resolve("home/folder"));
        claim(dir.resolve("copy"));
        assertThatThrownBy(() -> claim(dir.resolve("moved"))).hasMessageContaining("is a copy of");
    }

    @Test
    void aCopyThatHasTheStoreInsideItIsAClusterOfItsOwn() throws IOException {
        found(dir.resolve("live"), "store");
        copy(dir.resolve("live"), dir.resolve("copy"));

        claim(dir.resolve("copy"));
        assertThat(dir.resolve("copy/store/home/folder")).content().contains("copy");
    }

    @Test
    void aNodeOfTheOriginalNeedsNoStoreToStart() throws IOException {
        found(dir.resolve("live"), dir.resolve("store").toString());
        Directory.delete(dir.resolve("store"));

        Directory live = new Directory(dir.resolve("live"));
        StoreHome.claimOnce(live, live.readConfig());
        assertThat(dir.resolve("store")).doesNotExist();
    }

    /// A hard link gives the copy's lock file the original's inode, as a clone of the disk does.
    @Test
    void aCloneOfTheWholeDiskIsRefusedToo() throws IOException {
        found(dir.resolve("live"), dir.resolve("store").toString());
        copy(dir.resolve("live"), dir.resolve("clone"));
        Path lock = new Directory(dir.resolve("clone")).lockFile();
        Files.delete(lock);
        Files.createLink(lock, new Directory(dir.resolve("live")).lockFile());

        assertThat(catchThrowable(() -> claim(dir.resolve("clone"))))
                .as("the refusal of the clone")
                .isNotNull()
                .hasMessageContaining("is a copy of");
    }

    @Test
    void soIsOneAtTheSamePathOnAnotherMachine() throws IOException {
        found(dir.resolve("live"), dir.resolve("store").toString());
        Path note = dir.resolve("store/home/folder");
        Files.writeString(note, Files.readString(note).replace("\"host\":\"", "\"host\":\"other-"));

        assertThatThrownBy(() -> claim(dir.resolve("live"))).hasMessageContaining("is a copy of");
    }

    @Test
    void aCopyOfAFolderThatOnlyAnEarlierReleaseRanIsRefusedWhileTheOriginalIsThere() throws IOException {
        Directory live = foundAsAnEarlierRelease();
        copy(live.root(), dir.resolve("copy"));
        Directory copy = new Directory(dir.resolve("copy"));

        assertThatThrownBy(() -> LocalCluster.attached(copy.root(), _ -> {}).start("coordinator-0"))
                .hasMessageContaining("is a copy of");
        StoreHome.refuseUnnotedCopy(live, live.readConfig());
        StoreHome.refuseUnnotedCopy(copy, copy.readConfig().with(ConfigFile.ALL, "store-route", "own"));
        Directory.delete(live.root());
        StoreHome.refuseUnnotedCopy(copy, copy.readConfig());
    }

    /// Each machine has its disk at `live` in turn. The original is started again after it was cloned.
    @Test
    @KnownBug(id = "tools-2", failsWith = "the refusal of the twin")
    void aCloneWithTheSamePathAndHostNameIsRefused() throws IOException {
        Directory live = new Directory(dir.resolve("live"));
        found(live.root(), dir.resolve("store").toString());
        Directory clone = new Directory(dir.resolve("clone"));
        copy(live.root(), clone.root());
        Files.delete(clone.lockFile());
        Files.createLink(clone.lockFile(), live.lockFile());
        claim(live.root());
        Directory.delete(live.root());
        Files.move(clone.root(), live.root());

        assertThat(catchThrowable(() -> claim(live.root())))
                .as("the refusal of the twin")
                .isNotNull();
    }

    /// The original is out of sight, as it is from another machine.
    @Test
    @KnownBug(id = "tools-2", failsWith = "the refusal of the distant copy")
    void soIsACopyOnAnotherMachineOfAFolderThatOnlyAnEarlierReleaseRan() throws IOException {
        Directory live = foundAsAnEarlierRelease();
        Directory copy = new Directory(dir.resolve("copy"));
        copy(live.root(), copy.root());
        Files.move(live.root(), dir.resolve("out-of-sight"));

        assertThat(catchThrowable(() -> {
                    StoreHome.refuseUnnotedCopy(copy, copy.readConfig());
                    claim(copy.root());
                }))
                .as("the refusal of the distant copy")
                .isNotNull();
    }

    private Directory foundAsAnEarlierRelease() throws IOException {
        Directory live = new Directory(dir.resolve("live"));
        found(live.root(), dir.resolve("store").toString());
        Directory.Node node = new Directory.Node(
                "worker-0", "worker", 0, live.data("worker-0").toString(), "log");
        live.write(new Directory.Listing(Directory.Listing.VERSION, "kafka", "api", List.of(node)));
        Files.delete(live.root().resolve(".home"));
        Files.delete(dir.resolve("store/home/folder"));
        return live;
    }

    private static void found(Path root, String store) throws IOException {
        Directory directory = new Directory(root);
        directory.locked(() -> LocalConfig.fresh(directory, Blueprint.DEFAULT)
                .with(ConfigFile.ALL, "store", store)
                .write());
        CheckpointStore.open(root.resolve(store).toString()).close();
        claim(root);
    }

    private static void claim(Path root) {
        Directory directory = new Directory(root);
        StoreHome.claim(directory, directory.readConfig());
    }

    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> all = Files.walk(from)) {
            for (Path each : all.toList()) {
                Files.copy(each, to.resolve(from.relativize(each)));
            }
        }
    }
}
