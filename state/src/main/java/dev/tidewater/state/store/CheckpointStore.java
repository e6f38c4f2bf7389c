package dev.tidewater.state.store;

import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;

/// Durable storage for one job's checkpoints: immutable files in folders one level deep. Thread-safe.
///
/// [NoSuchFileException] and [EOFException] mean that the store is there and the bytes are not. Any other
/// [IOException] means that the store is away, and the call may be repeated. `toString` names it in error messages.
public interface CheckpointStore extends AutoCloseable {
    /// Where a job marks a store as its own.
    String JOB_FOLDER = "job";

    /// A file's bytes. A store may ask for them more than once, on any thread, but never twice at a time.
    interface Content {
        void writeTo(OutputStream out) throws IOException;
    }

    /// Opens a directory, given as a path or a `file:` URL and created if need be, or
    /// `s3://bucket/prefix?endpoint=URL&region=NAME`, where both parameters are optional.
    static CheckpointStore open(String url) throws IOException {
        CheckpointStore store = attach(url);
        if (store instanceof DirectoryStore directory) {
            directory.create();
        }
        return store;
    }

    /// The same for a store that is in use, which is never created. An empty mount point would otherwise become a
    /// second store, and the checkpoints published from it would be lost to everyone else.
    static CheckpointStore attach(String url) {
        if (isS3(url)) {
            return S3Store.open(url);
        }
        if (url.startsWith("file:")) {
            return new DirectoryStore(Path.of(URI.create(url)));
        }
        if (url.isBlank() || url.contains("://")) {
            throw new IllegalArgumentException(
                    "'" + url + "' is not a checkpoint store: give a directory, a file: URL or s3://bucket/prefix");
        }
        return new DirectoryStore(Path.of(url));
    }

    static boolean isS3(String url) {
        return url.startsWith("s3://");
    }

    /// Returns once the file is durable. It appears whole or not at all, and not at all if `content` throws.
    void put(String folder, String name, Content content) throws IOException;

    byte[] get(String folder, String name) throws IOException;

    /// Fills the first `length` bytes of `into`.
    void read(String folder, String name, long offset, byte[] into, int length) throws IOException;

    /// The names of the files in a folder, which need not exist. What lies deeper is no part of this store.
    List<String> list(String folder) throws IOException;

    /// The names of all folders. A view of part of a store does not give them.
    default List<String> folders() throws IOException {
        throw new UnsupportedOperationException(this + " cannot list its folders");
    }

    /// Does nothing if the file is gone.
    void delete(String folder, String name) throws IOException;

    /// The same for many files, of which any may be left if it throws.
    default void deleteAll(String folder, List<String> names) throws IOException {
        for (String name : names) {
            delete(folder, name);
        }
    }

    /// Removes what is left of a store that holds no file. It is then away.
    default void removeIfEmpty() throws IOException {}

    /// What a request costs, as the bytes that could be read in that time. Reading that much more is cheaper than
    /// asking again.
    default int requestBytes() {
        return 64 << 10;
    }

    /// Asks a store that is on a file system to keep its files out of this machine's page cache from now on.
    default void avoidPageCache() {}

    @Override
    default void close() {}
}
