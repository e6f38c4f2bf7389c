package dev.tidewater.broker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/// The file that keeps a disk which was found empty or damaged from passing as whole, until its broker is in sync.
record CaughtUp(Path dir) {
    private static final String FILE = "tidewater-caught-up";
    private static final String NO = "no: ";

    /// What was last denied, unless the broker has caught up since.
    Optional<String> lack() throws IOException {
        String text = Notes.read(dir.resolve(FILE));
        return text.startsWith(NO) ? Optional.of(text.substring(NO.length())) : Optional.empty();
    }

    /// Whether a broker has run on this disk, or found fault with it.
    boolean isNoted() {
        return Files.exists(dir.resolve(FILE));
    }

    void deny(String lack) throws IOException {
        write(NO + lack);
    }

    void confirm() throws IOException {
        write("yes");
    }

    private void write(String text) throws IOException {
        Notes.write(Files.createDirectories(dir).resolve(FILE), text);
    }
}
