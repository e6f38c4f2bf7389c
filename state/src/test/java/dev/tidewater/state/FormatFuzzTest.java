package dev.tidewater.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.state.disk.PackFooter;
import dev.tidewater.state.format.Checksums;
import dev.tidewater.state.format.Manifest;
import dev.tidewater.state.format.RunIndex;
import dev.tidewater.state.format.RunInfo;
import dev.tidewater.state.store.StoreClient;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/// The parsers get mangled files with checksums made to fit, since a wrong checksum would stop them at the door.
class FormatFuzzTest {
    private static final int ROUNDS = 20_000;

    private final Random random = new Random(7);
    private final FakeFiles disk = new FakeFiles();
    private final FakeFiles store = new FakeFiles();

    private Manifest writeCheckpoint() throws IOException {
        try (Driver driver = new Driver(new FakeTime(1), disk, store, 8 << 20, 1)) {
            CheckpointId id = driver.checkpoint(
                    List.of(driver.filled(0, 300, 1_000), driver.filled(1, 3, 10), driver.filled(2, 0, 0)));
            return StoreClient.readManifest(store, Driver.LANE, id);
        }
    }

    @Test
    void aManifestIsRefusedOrSound() throws IOException {
        Manifest original = writeCheckpoint();
        byte[] bytes = original.encode();
        assertThat(Manifest.decode(bytes)).isEqualTo(original);
        int refused = 0;
        for (int round = 0; round < ROUNDS; round++) {
            ByteWriter sealed = new ByteWriter();
            sealed.putBytes(mangle(Arrays.copyOf(bytes, bytes.length - Integer.BYTES)));
            Checksums.seal(sealed);
            Manifest parsed;
            try {
                parsed = Manifest.decode(sealed.toArray());
            } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
                refused++;
                continue;
            }
            assertThat(Manifest.decode(parsed.encode())).isEqualTo(parsed);
        }
        assertThat(refused).isBetween(1, ROUNDS - 1);
    }

    @Test
    void aLaterManifestVersionIsNamed() throws IOException {
        byte[] bytes = writeCheckpoint().encode();
        bytes[3] = 2;
        ByteWriter sealed = new ByteWriter();
        sealed.putBytes(bytes, 0, bytes.length - Integer.BYTES);
        Checksums.seal(sealed);
        assertThatThrownBy(() -> Manifest.decode(sealed.toArray())).hasMessageContaining("format version 2");
    }

    @Test
    void anIndexIsRefusedOrPointsInsideItsRun() throws IOException {
        Manifest.StoredRun run =
                writeCheckpoint().bins().get(0).shards().getFirst().runs().getFirst();
        RunInfo info = run.info();
        byte[] bytes = new byte[info.indexLength()];
        store.read(
                "lane-0-3", run.place().file().name(), run.place().offset() + info.indexOffset(), bytes, bytes.length);
        assertThat(RunIndex.parse(bytes, info)).isNotNull();
        for (int round = 0; round < ROUNDS; round++) {
            byte[] mangled = mangle(bytes);
            assertThat(RunIndex.parse(mangled, info) == null || Arrays.equals(mangled, bytes))
                    .isTrue();
            RunIndex index = RunIndex.parse(
                    mangled,
                    new RunInfo(
                            0,
                            info.range(),
                            info.indexOffset() + mangled.length,
                            0,
                            mangled.length,
                            Checksums.of(mangled),
                            1,
                            0));
            if (index != null) {
                int hash = random.nextInt();
                var _ = index.mayContain(hash);
                int block = index.blockOf(hash);
                assertThat(index.start(block + 1)).isBetween(index.start(block) + 1, info.indexOffset());
            }
        }
    }

    @Test
    void aFooterIsIgnoredOrUnchanged() throws IOException {
        ByteWriter file = new ByteWriter();
        List<PackFooter.Entry> entries = List.of(new PackFooter.Entry(5, 0, 10), new PackFooter.Entry(-6, 10, 20));
        file.reserve(30);
        PackFooter.write(entries, file);
        for (int round = 0; round < ROUNDS; round++) {
            byte[] mangled = round == 0 ? file.toArray() : mangle(file.toArray());
            disk.files.put("file", mangled);
            assertThat(PackFooter.read(disk, "file", mangled.length)).isIn(entries, round == 0 ? entries : List.of());
        }
    }

    private byte[] mangle(byte[] original) {
        byte[] bytes = Arrays.copyOf(
                original, random.nextInt(5) == 0 ? random.nextInt(1, original.length + 20) : original.length);
        for (int left = random.nextInt(1, 4); left > 0; left--) {
            bytes[random.nextInt(bytes.length)] = (byte) (random.nextBoolean() ? random.nextInt() : -1);
        }
        return bytes;
    }
}
