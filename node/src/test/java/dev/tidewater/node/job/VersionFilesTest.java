package dev.tidewater.node.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.node.local.Directory;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VersionFilesTest {
    private static final byte[] JAR = {1, 2, 3};

    @Test
    void aNodePutsBackAFileThatIsGoneOrWrongEvenIfItsFolderWasEmptied(@TempDir Path dir) throws IOException {
        String url = dir.resolve("store").toString();
        CheckpointStore.open(url).close();
        String name = new VersionFiles(url).put(JAR);
        Path stored = dir.resolve("store/versions/" + name);
        VersionFiles node = new VersionFiles(url);
        node.keepCopiesIn(dir.resolve("copies"));
        node.get(name);
        Directory.delete(dir.resolve("copies"));

        Files.delete(stored);
        node.mend(false);
        assertThat(stored).hasBinaryContent(JAR);

        Files.write(stored, new byte[] {1, 2, 4});
        node.mend(true);
        assertThat(stored).hasBinaryContent(JAR);
    }

    @Test
    void soDoesOneThatWasDownWhenTheFileWasLost(@TempDir Path dir) throws IOException {
        String url = dir.resolve("store").toString();
        CheckpointStore.open(url).close();
        VersionFiles before = new VersionFiles(url);
        before.keepCopiesIn(dir.resolve("copies"));
        Path stored = dir.resolve("store/versions/" + before.put(JAR));

        Files.delete(stored);
        VersionFiles restarted = new VersionFiles(url);
        restarted.keepCopiesIn(dir.resolve("copies"));
        assertThat(restarted.get(VersionFiles.nameOf(JAR))).isEqualTo(JAR);
        restarted.mend(true);

        assertThat(stored).as("the jar after the restart").exists().hasBinaryContent(JAR);
    }
}
