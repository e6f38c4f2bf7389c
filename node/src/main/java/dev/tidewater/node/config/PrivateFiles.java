package dev.tidewater.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.kafka.common.utils.Utils;

/// Files that only their owner may read, and that no reader or crash finds half written.
public final class PrivateFiles {
    private PrivateFiles() {}

    public static void replace(Path path, String text) {
        replace(path, text.getBytes(UTF_8));
    }

    /// Returns once the file and its name are on the disk.
    public static void replace(Path path, byte[] content) {
        try {
            Path draft = Files.createTempFile(path.toAbsolutePath().getParent(), ".", ".tmp");
            Files.write(draft, content);
            Utils.flushFileIfExists(draft);
            Utils.atomicMoveWithFallback(draft, path);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write " + path, e);
        }
    }
}
