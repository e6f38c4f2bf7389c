package dev.tidewater.node.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class NodeProcessTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void aProcessIsAliveWhileItReplacesItself(@TempDir Path data) throws IOException {
        Path script = Files.writeString(data.resolve("again"), "exec /bin/sh \"$0\" \"$@\"\n");
        Process process = new ProcessBuilder("/bin/sh", script.toString(), "-Dtidewater.node=" + data, "more").start();
        NodeProcess node = new NodeProcess(data, process.pid());
        try {
            assertThat(IntStream.range(0, 500).filter(_ -> !node.isAlive())).isEmpty();
        } finally {
            process.destroyForcibly().onExit().join();
        }
        assertThat(node.isAlive()).isFalse();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aNodeBelongsToItsRenamedFolderAndNotToACopy(@TempDir Path dir) throws IOException {
        Path data = Files.createDirectory(dir.resolve("before"));
        Process process = new ProcessBuilder("/bin/sh", "-c", "read line", "-Dtidewater.node=" + data, "more")
                .directory(data.toFile())
                .start();
        try {
            Path renamed = Files.move(data, dir.resolve("after"));
            Path copy = Files.createDirectory(dir.resolve("copy"));

            assertThat(new NodeProcess(renamed, process.pid()).isAlive()).isTrue();
            assertThat(new NodeProcess(copy, process.pid()).isAlive()).isFalse();
        } finally {
            process.destroyForcibly().onExit().join();
        }
    }
}
