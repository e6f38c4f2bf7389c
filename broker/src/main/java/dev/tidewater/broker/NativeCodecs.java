package dev.tidewater.broker;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Says where the libraries for zstd and snappy unpack their native code. By themselves they use the temporary folder,
/// which on a hardened machine is read-only or runs no programs. Without native code, lz4 and gzip still work.
public final class NativeCodecs {
    private static final List<String> PROPERTIES = List.of("ZstdTempFolder", "org.xerial.snappy.tempdir");

    private static final String FOLDER = "native";
    private static final int ROOM_BYTES = 4 << 20;
    private static final Logger LOG = LoggerFactory.getLogger(NativeCodecs.class);

    private NativeCodecs() {}

    /// Loads them now, since the disk may be full when the first such batch comes. It waits for room, because a library
    /// that has once failed to load stays unusable in this process.
    public static void load(Path data) throws InterruptedException {
        for (int tries = 0; !hasRoom(data); tries++) {
            if (tries % 60 == 0) {
                LOG.warn("Waiting until {} has room for {} MiB", data, ROOM_BYTES >> 20);
            }
            Thread.sleep(Duration.ofSeconds(1));
        }
        for (CompressionType codec : List.of(CompressionType.ZSTD, CompressionType.SNAPPY)) {
            try (OutputStream out = Compression.of(codec)
                    .build()
                    .wrapForOutput(new ByteBufferOutputStream(0), RecordBatch.CURRENT_MAGIC_VALUE)) {
                out.write(0);
            } catch (IOException | RuntimeException | Error e) { // Snappy has an Error of its own.
                LOG.warn("Records that are compressed with {} cannot be read here: {}", codec, e.toString());
            }
        }
        reserveRoom(data);
    }

    /// Holds room for the next start, where [#unpackUnder] frees it. A worker's cache may take all the rest, and only a
    /// running worker can tell which of those files are not last copies. What fits of a failed write is kept.
    private static void reserveRoom(Path data) {
        try {
            Files.write(data.resolve(FOLDER).resolve("reserve"), new byte[2 * ROOM_BYTES]);
        } catch (IOException e) {
            LOG.warn("Cannot reserve all the room for the next start in {}: {}", data, e.toString());
        }
    }

    /// Only a write shows it, since free space leaves out quotas and inodes.
    private static boolean hasRoom(Path data) {
        try (OutputStream out = Files.newOutputStream(data.resolve("room"), CREATE, WRITE, DELETE_ON_CLOSE)) {
            out.write(new byte[ROOM_BYTES]);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /// Has them use a folder in a node's own, unless that disk runs no programs or the operator has named another.
    public static void unpackUnder(Path data) throws IOException {
        Path folder = data.resolve(FOLDER).toAbsolutePath();
        Utils.delete(folder.toFile());
        Path probe = Files.createFile(Files.createDirectories(folder).resolve("probe"));
        if (probe.toFile().setExecutable(true) && Files.isExecutable(probe)) {
            PROPERTIES.forEach(name -> System.getProperties().putIfAbsent(name, folder.toString()));
        }
        Files.delete(probe);
    }
}
