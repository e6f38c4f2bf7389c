package dev.tidewater.state;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;

/// The flat folder of a worker's local files. Nothing in it has to survive a crash. Thread-safe.
///
/// `toString` names it in error messages.
public interface Disk {
    /// Every file's name and length.
    Map<String, Long> list() throws IOException;

    OutputStream create(String name) throws IOException;

    /// Fills the first `length` bytes of `into`, or throws.
    void read(String name, long offset, byte[] into, int length) throws IOException;

    /// Does nothing if the file is gone.
    void delete(String name) throws IOException;

    default void close() throws IOException {}
}
