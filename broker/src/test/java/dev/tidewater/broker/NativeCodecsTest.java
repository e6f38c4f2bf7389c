package dev.tidewater.broker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NativeCodecsTest {
    /// Starts as a node does, and meets its first compressed batches when nothing can be unpacked any more.
    static final class Node {
        public static void main(String[] args) throws IOException {
            Path data = Path.of(args[0]);
            NativeCodecs.unpackUnder(data);
            NativeCodecs.load(data);
            Utils.delete(data.toFile());
            Files.createFile(data);
            for (String codec : new String[] {"zstd", "snappy"}) {
                MemoryRecords.withRecords(
                                Compression.of(CompressionType.forName(codec)).build(), new SimpleRecord(new byte[9]))
                        .records()
                        .forEach(record -> System.out.println(codec + " " + record.valueSize()));
            }
        }
    }

    @Test
    void theFirstCompressedBatchNeedsNoDisk(@TempDir Path dir) throws IOException {
        Process node = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Node.class.getName(),
                        dir.resolve("data").toString())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(node.getInputStream().readAllBytes(), UTF_8)).contains("zstd 9", "snappy 9");
    }
}
