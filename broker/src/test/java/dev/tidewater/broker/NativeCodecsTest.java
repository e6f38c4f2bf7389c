package dev.tidewater.broker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.testing.KnownBug;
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
    private static final String[] CODECS = {"zstd", "snappy"};

    /// Starts as a node does, and meets its first compressed batches when nothing can be unpacked any more.
    static final class Node {
        public static void main(String[] args) throws IOException {
            Path data = Path.of(args[0]);
            NativeCodecs.unpackUnder(data);
            NativeCodecs.load(data);
            Utils.delete(data.toFile());
            Files.createFile(data);
            for (String codec : CODECS) {
                meet(codec);
            }
        }
    }

    /// Starts on a full disk, where nothing is loaded, and meets compressed batches before and after there is room.
    static final class CrampedNode {
        public static void main(String[] args) throws IOException {
            Path data = Path.of(args[0]);
            NativeCodecs.unpackUnder(data);
            Utils.delete(data.toFile());
            Files.createFile(data);
            meetAll("full");
            Files.delete(data);
            Files.createDirectories(data.resolve("native"));
            meetAll("room");
        }

        private static void meetAll(String disk) {
            for (String codec : CODECS) {
                System.out.print(disk + " ");
                try {
                    meet(codec);
                } catch (RuntimeException | Error e) {
                    System.out.println(codec + " failed: " + e);
                }
            }
        }
    }

    @Test
    void theFirstCompressedBatchNeedsNoDisk(@TempDir Path dir) throws IOException {
        assertThat(outputOf(Node.class, dir)).contains("zstd 9", "snappy 9");
    }

    @Test
    @KnownBug(id = "storage-6", failsWith = "batches once the disk has room")
    void aNodeThatStartedOnAFullDiskReadsThemOnceItHasRoom(@TempDir Path dir) throws IOException {
        assertThat(outputOf(CrampedNode.class, dir))
                .contains("zstd failed", "room ")
                .as("batches once the disk has room")
                .contains("room zstd 9", "room snappy 9");
    }

    private static void meet(String codec) {
        MemoryRecords.withRecords(Compression.of(CompressionType.forName(codec)).build(), new SimpleRecord(new byte[9]))
                .records()
                .forEach(record -> System.out.println(codec + " " + record.valueSize()));
    }

    private static String outputOf(Class<?> main, Path dir) throws IOException {
        Process node = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        main.getName(),
                        dir.resolve("data").toString())
                .redirectErrorStream(true)
                .start();
        return new String(node.getInputStream().readAllBytes(), UTF_8);
    }
}
