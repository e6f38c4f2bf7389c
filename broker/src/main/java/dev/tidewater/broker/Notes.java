package dev.tidewater.broker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.kafka.common.utils.Utils;

/// The small text files that Tidewater keeps among Kafka's.
final class Notes {
    private Notes() {}

    /// Empty if there is no such file.
    static String read(Path file) throws IOException {
        return Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8).strip() : "";
    }

    /// Whole or not at all, and synced.
    static void write(Path file, String text) throws IOException {
        Path draft = file.resolveSibling(file.getFileName() + ".tmp");
        Files.writeString(draft, text + "\n");
        Utils.flushFileIfExists(draft);
        Utils.atomicMoveWithFallback(draft, file);
    }
}
