package dev.tidewater.tools.verify;

import java.util.function.Consumer;

/// Numbered streams of notes from the check of one lane to the checks of others, kept out of memory. Each stream is
/// written once, by one thread, and may be read by many.
public interface Spool extends AutoCloseable {
    Writer write(int stream);

    /// Only once this machine's own streams are written.
    Reader read(int stream);

    @Override
    void close();

    /// Appends notes. All have been saved once it is closed.
    interface Writer extends Consumer<byte[]>, AutoCloseable {
        @Override
        void close();
    }

    /// Gives the notes in order. Their contents say which is the last.
    interface Reader extends AutoCloseable {
        byte[] next();

        @Override
        void close();
    }
}
