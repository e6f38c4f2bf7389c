package dev.tidewater.broker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestartTest {
    /// Restarts once, and then prints a property and its command line.
    static final class Twice {
        public static void main(String[] args) throws IOException {
            if (Files.deleteIfExists(Path.of(args[0]))) {
                new Restart().now();
            }
            System.out.println(System.getProperty("password").length() + " letters");
            System.out.println(Files.readString(Path.of("/proc/self/cmdline")));
        }
    }

    @Test
    void theFlagsOfAFileStayInThatFile(@TempDir Path dir) throws IOException {
        Path flags = Files.writeString(dir.resolve("flags"), "-Dpassword=hunter2\n");
        Path first = Files.createFile(dir.resolve("first"));
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "@" + flags,
                        "-cp",
                        System.getProperty("java.class.path"),
                        Twice.class.getName(),
                        first.toString())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
                .contains("7 letters", "@" + flags)
                .doesNotContain("hunter2");
        assertThat(first).doesNotExist();
    }
}
