package dev.tidewater.node.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/// Small files that only their owner may read, and that no reader or crash finds half written.
public final class PrivateFiles {
    private PrivateFiles() {}

    public static void replace(Path path, String text) {
        try {
            Path draft = Files.createTempFile(path.toAbsolutePath().getParent(), ".", ".tmp");
            Files.writeString(draft, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
            Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write " + path, e);
        }
    }
}
