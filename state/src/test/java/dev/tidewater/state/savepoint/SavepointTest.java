package dev.tidewater.state.savepoint;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.ledger.Share;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.savepoint.Item;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.core.savepoint.SavedStage;
import dev.tidewater.internal.graph.Envelope;
import dev.tidewater.state.format.Checksums;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavepointTest {
    private static final byte[] JAR = {1, 2, 3};

    @TempDir
    Path root;

    private Path place() {
        return root.resolve("place");
    }

    private CheckpointStore store() throws IOException {
        return CheckpointStore.open(place().toString());
    }

    private static Slice text(String text) {
        return Slice.of(text.getBytes(UTF_8));
    }

    private Share share(String name, Item... items) throws IOException {
        ShareWriter writer = new ShareWriter(store(), name, 0, 0);
        for (Item item : items) {
            writer.accept(item);
        }
        return writer.finish();
    }

    private void seal(Share... shares) throws IOException {
        SavepointWriter writer = new SavepointWriter(store(), "job");
        writer.claim();
        writer.putCode(Checksums.sha256(JAR), JAR);
        SavedStage stage = new SavedStage(
                "in", Stage.Kind.SOURCE, "in", null, 1, List.of(), List.of(), null, List.of(shares), null);
        writer.seal(new SavepointManifest(
                1,
                new SavedJob("job", 5, false, 1, List.of(), List.of(stage)),
                null,
                null,
                List.of(Checksums.sha256(JAR))));
    }

    private void readAll(Item.Sink sink) throws IOException {
        Savepoint savepoint = Savepoint.open(store());
        savepoint.requireFiles();
        for (Share share : savepoint.job().shares()) {
            savepoint.read(share, sink);
        }
    }

    @Test
    void itemsHaveTheDocumentedBytes() throws IOException {
        seal(share(
                "a",
                new Item.Value("op", "count", text("k"), text(""), text("v")),
                new Item.Timer("op", text("k"), 258, -1),
                new Item.Window("sums", text("k"), 1, 2, text("t")),
                new Item.Waiting(text("k"), 3, 4, 300, new Slice(), Envelope.NONE)));

        assertThat(HexFormat.of().formatHex(Files.readAllBytes(place().resolve("state-0-0/a.0.items"))))
                .isEqualTo("""
                        026b 01 00 01 01 0276
                        026b 02 00 0000000000000102 ffffffffffffffff
                        026b 03 02 0000000000000001 0000000000000002 0274
                        026b 04 0000000000000003 04 ac02 00
                        """.replaceAll("\\s", ""));
        assertThat(place().resolve("state-0-0/a.index")).content().contains("[\"op\",\"count\",\"sums\"]");
    }

    @Test
    void aLargeShareTakesSeveralFiles() throws IOException {
        seal(share(
                "a",
                IntStream.range(0, 5)
                        .mapToObj(
                                i -> new Item.Value("op", "big", text("k" + i), text(""), Slice.of(new byte[3 << 20])))
                        .toArray(Item[]::new)));

        List<String> keys = new ArrayList<>();
        readAll(item -> keys.add(new String(item.key().toArray(), UTF_8)));
        assertThat(keys).containsExactly("k0", "k1", "k2", "k3", "k4");
        assertThat(place().resolve("state-0-0/a.1.items")).exists();
    }

    @Test
    void anyChangedByteOrMissingFileIsRefusedByName() throws IOException {
        seal(share("a", new Item.Timer("op", text("k"), 7, 0)));

        for (String name : List.of(
                "savepoint/manifest.json",
                "state-0-0/a.index",
                "state-0-0/a.0.items",
                "versions/" + Checksums.sha256(JAR))) {
            Path file = place().resolve(name);
            byte[] whole = Files.readAllBytes(file);
            for (int at = 0; at < whole.length; at++) {
                byte[] changed = whole.clone();
                changed[at] ^= 1;
                Files.write(file, changed);
                assertRefused(name);
                Files.write(file, Arrays.copyOf(whole, at));
                assertRefused(name);
            }
            Files.delete(file);
            assertRefused(name);
            Files.write(file, whole);
        }
    }

    private void assertRefused(String words) {
        assertThatThrownBy(() -> readAll(_ -> {}))
                .isInstanceOf(SavepointException.class)
                .hasMessageContaining(words);
    }

    @Test
    void aLaterFormatIsRefused() throws IOException {
        seal();
        String json = "{\"format\":2}";
        Files.writeString(
                place().resolve("savepoint/manifest.json"), json + "\n" + Checksums.of(json.getBytes(UTF_8)) + "\n");

        assertRefused("newer Tidewater");
    }

    @Test
    void aPlaceIsNotTakenTwice() throws IOException {
        new SavepointWriter(store(), "job").claim();
        assertThatThrownBy(new SavepointWriter(store(), "other")::claim).hasMessageContaining("another job");

        seal();
        assertThatThrownBy(new SavepointWriter(store(), "job")::claim).hasMessageContaining("has a savepoint already");
    }

    @Test
    void sealingDeletesAbandonedSharesAndRefusesMissingOnes() throws IOException {
        Share abandoned = share("a", new Item.Timer("op", text("k"), 7, 0));
        seal(share("b"));
        assertThat(store().list("state-0-0")).containsExactly("b.index");

        Files.delete(place().resolve("savepoint/manifest.json"));
        assertThatThrownBy(() -> seal(abandoned)).hasMessageContaining("a.index is missing");
    }

    @Test
    void onlyItsOwnerDeletesIt() throws IOException {
        seal(share("a"));
        List<LaneId> lanes = List.of(new LaneId(0, 0));

        new SavepointWriter(store(), "other").delete(lanes);
        assertThat(Savepoint.open(store()).job().shares()).hasSize(1);

        new SavepointWriter(store(), "job").delete(lanes);
        assertThat(place()).doesNotExist();
    }

    @Test
    void aJobsStoreIsNoPlaceForASavepoint() throws IOException {
        store().put("job", "an-id", _ -> {});

        assertThatThrownBy(new SavepointWriter(store(), "job")::claim).hasMessageContaining("is a job's store");
    }

    @Test
    void otherUsersCannotReadIt() throws IOException {
        seal(share("a"));

        for (String folder : List.of("savepoint", "state-0-0", "versions")) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(place().resolve(folder))))
                    .endsWith("---");
        }
    }
}
