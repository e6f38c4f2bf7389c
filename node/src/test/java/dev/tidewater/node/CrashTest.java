package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class CrashTest {
    /// Fills the heap with what no failure gives back.
    static final class Leak {
        private static Object[] kept = {};

        public static void main(String[] args) {
            Crash.install();
            while (true) {
                kept = new Object[] {kept};
            }
        }
    }

    @Test
    void aProcessWhoseHeapIsFullSaysSoAndEnds() throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx32m",
                        "-XX:+UseG1GC",
                        "-XX:G1HeapRegionSize=4m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Leak.class.getName())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
                .startsWith("ERROR Crash - Stopping, because the heap of 32 MiB is full")
                .hasLineCount(1);
        assertThat(process.waitFor()).isEqualTo(1);
    }
}
