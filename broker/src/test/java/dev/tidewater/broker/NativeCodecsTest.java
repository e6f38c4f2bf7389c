package dev.tidewater.broker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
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
        public static void main(String[] args) throws Exception {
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

    /// Starts on a full disk, which gets room once the node waits for it.
    static final class CrampedNode {
        public static void main(String[] args) throws Exception {
            Path data = Path.of(args[0]);
            NativeCodecs.unpackUnder(data);
            Utils.delete(data.toFile());
            Files.createFile(data);
            FutureTask<Boolean> start = new FutureTask<>(() -> {
                NativeCodecs.load(data);
                Stream.of(CODECS).forEach(NativeCodecsTest::meet);
                return true;
            });
            Thread node = Thread.ofPlatform().start(start);
            while (node.isAlive() && node.getState() != Thread.State.TIMED_WAITING) {
                Thread.sleep(10);
            }
            System.out.println("waits: " + node.isAlive());
            Path roomy = data.resolveSibling("roomy");
            Files.createDirectories(roomy.resolve("native"));
            Files.delete(data);
            Files.move(roomy, data);
            start.get();
        }
    }

    /// Starts twice, and tells how much of its own the second start gives up before it asks for room.
    static final class RestartedNode {
        public static void main(String[] args) throws Exception {
            Path data = Path.of(args[0]);
            NativeCodecs.unpackUnder(data);
            NativeCodecs.load(data);
            Path cached = Files.write(data.resolve("cached"), new byte[9]);
            long before = bytesIn(data);
            NativeCodecs.unpackUnder(data);
            System.out.println("freed enough: " + (before - bytesIn(data) > 4 << 20) + ", kept " + Files.size(cached));
        }

        private static long bytesIn(Path data) throws IOException {
            try (Stream<Path> all = Files.walk(data)) {
                return all.filter(Files::isRegularFile)
                        .mapToLong(file -> file.toFile().length())
                        .sum();
            }
        }
    }

    @Test
    void aNodeKeepsTheRoomForItsNextStartFromItsCache(@TempDir Path dir) throws IOException {
        assertThat(outputOf(RestartedNode.class, dir)).contains("freed enough: true, kept 9");
    }

    @Test
    void theFirstCompressedBatchNeedsNoDisk(@TempDir Path dir) throws IOException {
        assertThat(outputOf(Node.class, dir)).contains("zstd 9", "snappy 9");
    }

    @Test
    void aNodeThatStartedOnAFullDiskReadsThemOnceItHasRoom(@TempDir Path dir) throws IOException {
        assertThat(outputOf(CrampedNode.class, dir))
                .as("batches once the disk has room")
                .contains("zstd 9", "snappy 9");
    }

    @Test
    @KnownBug(id = "logs-4", failsWith = "a start on a full disk without a reserve")
    void aNodeWithoutAReserveStartsOnAFullDisk(@TempDir Path dir) throws IOException {
        assertThat(outputOf(CrampedNode.class, dir))
                .as("a start on a full disk without a reserve")
                .contains("waits: false");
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
