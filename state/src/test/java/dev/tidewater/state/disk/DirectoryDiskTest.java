package dev.tidewater.state.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidewater.state.Driver;
import dev.tidewater.state.store.CheckpointStore;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DirectoryDiskTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({"0, 1", "0, 4096", "0, 524288", "0, 1300001", "9999999, 1300001"})
    void readsAnyPartOfAFileOfAnyLength(long pageCacheBytes, int length) throws IOException {
        DirectoryDisk disk = new DirectoryDisk(folder, pageCacheBytes);
        byte[] bytes = write(disk, "a", length);
        assertThat(disk.list()).isEqualTo(Map.of("a", (long) length));
        SplittableRandom random = new SplittableRandom(length);
        for (int i = 0; i < 30; i++) {
            int from = i == 0 ? 0 : random.nextInt(length);
            byte[] part = new byte[i == 0 ? length : random.nextInt(length - from + 1)];
            disk.read("a", from, part, part.length);
            assertThat(Arrays.equals(part, 0, part.length, bytes, from, from + part.length))
                    .isTrue();
        }
        assertThatThrownBy(() -> disk.read("a", length - 1, new byte[2], 2)).isInstanceOf(EOFException.class);
        disk.close();
    }

    /// The JDK keeps a native buffer for each thread, as large as the most that it has handed to a channel.
    @Test
    void aLargeBlockReachesAChannelInSmallParts(@TempDir Path folder) throws IOException {
        byte[] block = Driver.value(1, (4 << 20) + 1);
        byte[] back = new byte[block.length];
        Path events = folder.resolve("events.jfr");
        DirectoryDisk cached = new DirectoryDisk(folder, Long.MAX_VALUE);
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileRead").withoutThreshold().with("throttle", "off");
            recording.enable("jdk.FileWrite").withoutThreshold().with("throttle", "off");
            recording.start();
            try (OutputStream out = cached.create("block")) {
                out.write(block);
            }
            cached.read("block", 0, back, back.length);
            recording.dump(events);
        }
        cached.close();

        assertThat(Arrays.equals(back, block)).isTrue();
        assertThat(RecordingFile.readAllEvents(events).stream()
                        .filter(event -> folder.resolve("block").toString().equals(event.getString("path")))
                        .map(event -> event.getLong(event.hasField("bytesRead") ? "bytesRead" : "bytesWritten")))
                .isNotEmpty()
                .allMatch(bytes -> bytes <= 256 << 10);
    }

    @Test
    void aBatchLeavesOnlyTheFailedReadsUndone() throws IOException {
        DirectoryDisk disk = new DirectoryDisk(folder, 0);
        byte[] bytes = write(disk, "a", 100_000);
        write(disk, "deleted", 10);
        disk.readAll(List.of(new Disk.Read("deleted", 0, 10)));
        disk.delete("deleted");
        List<Disk.Read> reads = List.of(
                new Disk.Read("a", 99_000, 1_001),
                new Disk.Read("a", 4_000, 200),
                new Disk.Read("deleted", 0, 10),
                new Disk.Read("a", 99_000, 1_000),
                new Disk.Read("a", 7, 90_000));
        disk.readAll(reads);
        assertThat(reads).extracting(read -> read.done).containsExactly(false, true, false, true, true);
        reads.stream().filter(read -> read.done).forEach(read -> assertHolds(read, bytes));
        disk.close();
    }

    @Test
    void theKernelTakesAWholeBatch() throws IOException {
        byte[] bytes = write(new DirectoryDisk(folder, 0), "a", 100_000);
        BatchReader batches = BatchReader.of(folder);
        assumeTrue(batches != null && DirectIo.worksOn(folder.resolve("a")));
        List<Disk.Read> reads = Stream.iterate(0, at -> at + 1_500)
                .limit(Disk.MAX_READS)
                .map(at -> new Disk.Read("a", at, 5_500))
                .toList();
        batches.read(reads);
        assertThat(reads).allMatch(read -> read.done).allSatisfy(read -> assertHolds(read, bytes));
        batches.close();
    }

    @Test
    void aStoreThatAvoidsThePageCacheKeepsTheSameBytes() throws IOException {
        byte[] bytes = Driver.value(1, 700_001);
        try (CheckpointStore store = CheckpointStore.open(folder.toString())) {
            store.avoidPageCache();
            store.put("lane", "a", out -> out.write(bytes));
            assertThat(Files.readAllBytes(folder.resolve("lane/a"))).isEqualTo(bytes);
            byte[] tail = new byte[5_000];
            store.read("lane", "a", bytes.length - tail.length, tail, tail.length);
            assertThat(bytes).endsWith(tail);
        }
    }

    private static void assertHolds(Disk.Read read, byte[] file) {
        assertThat(read.into)
                .isEqualTo(Arrays.copyOfRange(file, (int) read.offset, (int) read.offset + read.into.length));
    }

    private static byte[] write(Disk disk, String name, int length) throws IOException {
        byte[] bytes = Driver.value(length, length);
        try (OutputStream out = disk.create(name)) {
            out.write(bytes, 0, length / 3);
            out.write(bytes, length / 3, length - length / 3);
        }
        return bytes;
    }
}
