package dev.tidewater.tools;

import java.io.IOException;
import java.io.UncheckedIOException;

/// Runs I/O where no checked exception may pass.
public final class Unchecked {
    /// I/O with a result.
    public interface Query<T> {
        T get() throws IOException;
    }

    /// I/O without one.
    public interface Action {
        void run() throws IOException;
    }

    private Unchecked() {}

    public static <T> T get(Query<T> query) {
        try {
            return query.get();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static void run(Action action) {
        try {
            action.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
