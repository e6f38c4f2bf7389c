package dev.tidewater.node.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Gives the token that a file holds now, so that a new one needs no restart. Any thread may ask.
///
/// While the file holds none, as in the midst of being written, the last one stays in force.
final class TokenFile implements Supplier<String> {
    private static final Logger LOG = LoggerFactory.getLogger(TokenFile.class);

    private final Path file;
    private String last;
    private boolean hasWarned;

    TokenFile(Path file) throws IOException {
        this.file = file;
        this.last = read(file);
    }

    @Override
    public synchronized String get() {
        try {
            String text = read(file);
            if (Token.isReadOnly(text) && !Token.isReadOnly(last)) {
                warn();
            } else {
                last = text;
                hasWarned = false;
            }
        } catch (IOException | UserError _) {
            warn();
        }
        return last;
    }

    private void warn() {
        if (!hasWarned) {
            LOG.warn("The token-file cannot be read or holds no cluster's token, so the last one stays in force");
        }
        hasWarned = true;
    }

    private static String read(Path file) throws IOException {
        String text = Files.readString(file).strip();
        Token.check(text);
        return text;
    }
}
