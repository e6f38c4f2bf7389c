package dev.tidewater.state.rocks;

import dev.tidewater.state.CheckpointStore;
import dev.tidewater.state.rocks.Manifest.Table;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/// SST files fetched from the store. They are kept, since the next step of a move needs many of the same.
final class Downloads {
    private static final int CHUNK_BYTES = 256 << 10;

    private final CheckpointStore store;
    private final Path directory;
    private final Map<Path, Object> locks = new ConcurrentHashMap<>();

    Downloads(CheckpointStore store, Path directory) {
        this.store = store;
        this.directory = directory;
    }

    Path fetch(String folder, Table table, Pace pace) throws IOException {
        Path file = directory.resolve(folder + "-" + table.stored());
        synchronized (locks.computeIfAbsent(file, _ -> new Object())) {
            if (!Files.exists(file)) {
                byte[] chunk = new byte[CHUNK_BYTES];
                try (OutputStream out = Files.newOutputStream(file)) {
                    for (long at = 0; at < table.bytes(); at += CHUNK_BYTES) {
                        int length = (int) Math.min(CHUNK_BYTES, table.bytes() - at);
                        pace.await(length);
                        store.read(folder, table.stored(), at, chunk, length);
                        out.write(chunk, 0, length);
                    }
                }
            }
        }
        return file;
    }

    static void copy(Path file, OutputStream out) throws IOException {
        byte[] chunk = new byte[CHUNK_BYTES];
        try (InputStream in = Files.newInputStream(file)) {
            for (int length; (length = in.read(chunk)) > 0; ) {
                out.write(chunk, 0, length);
            }
        }
    }
}
