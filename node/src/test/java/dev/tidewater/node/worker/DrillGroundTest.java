package dev.tidewater.node.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DrillGroundTest {
    @TempDir
    Path data;

    @Test
    void theDrillComesToItsEndAndLeavesNothingEvenOfAnEarlierOne() throws IOException {
        Path folder = Files.createDirectory(data.resolve("drill"));
        Files.writeString(folder.resolve("store"), "in the way");

        assertThat(DrillGround.run(folder)).isTrue();
        assertThat(data).isEmptyDirectory();
    }

    @Test
    void aFolderThatCannotBeMadeOnlyCostsTheDrill() throws IOException {
        assertThat(DrillGround.run(Files.createFile(data.resolve("file")).resolve("drill")))
                .isFalse();
    }
}
