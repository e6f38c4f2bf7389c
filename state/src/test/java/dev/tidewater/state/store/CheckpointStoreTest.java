package dev.tidewater.state.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.Retained;
import dev.tidewater.core.state.StateBackend.Urgency;
import dev.tidewater.state.Driver;
import dev.tidewater.state.SeaweedFs;
import dev.tidewater.state.upkeep.Collector;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class CheckpointStoreTest {
    @TempDir
    Path folder;

    @Test
    void aDirectoryKeepsTheContract() throws IOException {
        Path root = folder.resolve("a b/store");
        try (CheckpointStore store = CheckpointStore.open(root.toUri().toString())) {
            assertContract(store);
            Files.move(root, folder.resolve("unmounted"));
            assertAway(store);
            assertThat(root).doesNotExist();
            Files.move(folder.resolve("unmounted"), root);
            assertThat(store.get("lane", "one")).hasSize(100);
        }
    }

    @Test
    void s3KeepsTheContract() throws IOException {
        Optional<Path> weed = SeaweedFs.find();
        assumeTrue(
                weed.isPresent() || System.getenv("CI") != null,
                "SeaweedFS is not installed: micromamba create -p ~/.cache/tidewater/seaweedfs -c conda-forge seaweedfs=4.18");
        System.setProperty("aws.disableEc2Metadata", "true");
        System.setProperty("aws.accessKeyId", "test");
        System.setProperty("aws.secretAccessKey", "testsecret");
        String url;
        try (SeaweedFs server = new SeaweedFs(weed.orElseThrow(), Files.createDirectory(folder.resolve("weed")));
                CheckpointStore store = CheckpointStore.open(server.url("bucket/some/odd%20job"))) {
            url = server.url("bucket/some/odd%20job");
            awaitReady(store);
            assertContract(store);
            assertLargeFilesAreWholeOrAbsent(store);
            assertThat(((S3Store) store).readCheaply("lane", "one", 0, new byte[1], 1))
                    .isTrue();
        }
        try (CheckpointStore store = CheckpointStore.open(url)) {
            assertAway(store);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "gs://bucket",
                "s3:///prefix",
                "s3://key:secret@bucket/x",
                "s3://bucket/x?colour=red",
                "s3://bucket/x?endpoint=localhost:9000"
            })
    void aBadUrlIsRefused(String url) {
        assertThatThrownBy(() -> CheckpointStore.open(url))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageNotContaining("secret");
    }

    /// Their content is written more than once, and its source may go bad in between.
    private static void assertLargeFilesAreWholeOrAbsent(CheckpointStore store) throws IOException {
        byte[] bytes = Driver.value(1, S3Body.MOST_KEPT_BYTES + 1);
        store.put("large", "sound", out -> out.write(bytes));
        assertThat(Arrays.equals(store.get("large", "sound"), bytes)).isTrue();
        for (int spoiltBytes : new int[] {100, bytes.length}) {
            AtomicInteger writes = new AtomicInteger();
            assertThatThrownBy(() -> store.put(
                            "large",
                            "spoilt",
                            out -> out.write(writes.getAndIncrement() == 0 ? bytes : new byte[spoiltBytes])))
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("has changed");
        }
        assertThat(store.list("large")).containsExactly("sound");
    }

    private void assertContract(CheckpointStore store) throws IOException {
        byte[] bytes = Driver.value(1, 100);
        assertThat(store.list("lane")).isEmpty();
        store.put("lane", "one", out -> out.write(bytes));
        store.put("lane", "two", out -> out.write(bytes));
        store.put("lane2", "other", out -> out.write(bytes));
        assertThatThrownBy(() -> store.put("lane", "torn", out -> {
                    out.write(new byte[200_000]);
                    throw new IOException("the source is corrupt");
                }))
                .hasMessageContaining("corrupt");
        store.put("lane/another-store", "deeper", out -> out.write(bytes));
        assertThat(store.list("lane")).containsExactly("one", "two");
        assertThat(store.get("lane", "one")).isEqualTo(bytes);
        assertThat(store.folders()).contains("lane", "lane2").doesNotContain("tidewater-store");

        byte[] part = new byte[10];
        store.read("lane", "one", 90, part, 10);
        assertThat(part).isEqualTo(Arrays.copyOfRange(bytes, 90, 100));
        assertThatThrownBy(() -> store.read("lane", "one", 95, part, 10)).isInstanceOf(EOFException.class);
        assertThatThrownBy(() -> store.read("lane", "one", 200, part, 10)).isInstanceOf(EOFException.class);
        store.deleteAll("lane", List.of("never there", "two"));
        assertThat(store.list("lane")).containsExactly("one");
        store.delete("lane", "two");
        assertThatThrownBy(() -> store.get("lane", "two")).isInstanceOf(NoSuchFileException.class);
        assertThatThrownBy(() -> store.read("lane", "two", 0, part, 1)).isInstanceOf(NoSuchFileException.class);

        try (Driver a = Driver.onThreads(folder.resolve("a"), store, 2 << 20, 1);
                Driver b = Driver.onThreads(folder.resolve("b"), store, 2 << 20, 2)) {
            List<BinState> bins = List.of(a.filled(0, 3_000, 1_000));
            a.checkpoint(bins);
            CheckpointId id = a.checkpoint(bins);
            Retained retained = new Retained(Map.of(id, BinSet.of(0)), Map.of(id.writer(), id.sequence()), Set.of());
            assertThat(Collector.collect(store, Driver.LANE, retained)).isPositive();
            b.assertFilled(b.restore(id, 0, Urgency.PACED), 3_000, 1_000);
        }
    }

    /// A store that is away must not seem to have lost files.
    private static void assertAway(CheckpointStore store) {
        assertThatThrownBy(() -> store.get("lane", "one")).isExactlyInstanceOf(IOException.class);
        assertThatThrownBy(() -> store.read("lane", "one", 0, new byte[1], 1)).isExactlyInstanceOf(IOException.class);
        assertThatThrownBy(() -> store.list("lane")).isExactlyInstanceOf(IOException.class);
        assertThatThrownBy(() -> store.put("lane", "new", out -> out.write(1))).isExactlyInstanceOf(IOException.class);
    }

    /// SeaweedFS makes the bucket when an administrator first writes to it.
    /// That write may pass just before the new server stalls to make volumes, so it takes two to show it ready.
    private static void awaitReady(CheckpointStore store) throws IOException {
        long deadlineNs = System.nanoTime() + TimeUnit.MINUTES.toNanos(2);
        while (true) {
            try {
                store.put("probe", "first", out -> out.write(1));
                store.put("probe", "second", out -> out.write(2));
                return;
            } catch (IOException e) {
                if (System.nanoTime() > deadlineNs) {
                    throw e;
                }
                LockSupport.parkNanos(200_000_000);
            }
        }
    }
}
