package dev.tidewater.broker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.utils.Utils;

/// Says where the libraries for zstd and snappy unpack their native code. By themselves they use the temporary folder,
/// which on a hardened machine is read-only or runs no programs. Without native code, lz4 and gzip still work.
public final class NativeCodecs {
    private static final List<String> PROPERTIES = List.of("ZstdTempFolder", "org.xerial.snappy.tempdir");

    private NativeCodecs() {}

    /// Has them use a folder in a node's own, unless that disk runs no programs or the operator has named another.
    public static void unpackUnder(Path data) throws IOException {
        Path folder = data.resolve("native").toAbsolutePath();
        Utils.delete(folder.toFile());
        Path probe = Files.createFile(Files.createDirectories(folder).resolve("probe"));
        if (probe.toFile().setExecutable(true) && Files.isExecutable(probe)) {
            PROPERTIES.forEach(name -> System.getProperties().putIfAbsent(name, folder.toString()));
        }
        Files.delete(probe);
    }
}
