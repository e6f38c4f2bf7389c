package dev.tidewater.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.Retained;
import dev.tidewater.core.state.StateBackend.Restored;
import dev.tidewater.core.state.StateBackend.Urgency;
import dev.tidewater.state.offline.CheckpointReader;
import dev.tidewater.state.upkeep.Sweeper;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Stores that the releases' own code has written, by `experiments/full-density/ReleasedStore.java`: a bin with split
/// shards, overwritten and removed cells, and an extra in a pack.
class ReleasedStoresTest extends OnFakeTime {
    private static final CheckpointId LAST = new CheckpointId(1, 3);
    private static final int CELLS = 1_000;

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0"})
    void aCheckpointIsSweptReadRestoredAndBuiltOn(String release) throws IOException {
        unpack("/store-" + release + ".zip");
        Retained retained = new Retained(Map.of(LAST, BinSet.of(0)), Map.of(1L, 3L), Set.of());
        assertThat(new Sweeper(store, 1, time, 1)
                        .sweep(Driver.LANE, retained, Set.of())
                        .isWhole())
                .isTrue();

        CheckpointReader reader = new CheckpointReader(store, Driver.LANE, LAST);
        Driver first = boot(disk, 8 * MIB);
        Restored restored = first.await(first.backend.restore(Driver.LANE, LAST, BinSet.of(0), Urgency.NOW))
                .getFirst();
        assertThat(restored.extra()).isEqualTo(ByteBuffer.allocate(5_000));
        for (int cell = 0; cell < CELLS; cell++) {
            assertThat(reader.get(0, Driver.key(cell))).isEqualTo(valueOf(cell));
            assertThat(first.get(restored.state(), cell)).isEqualTo(valueOf(cell));
        }

        CheckpointId later = LAST;
        for (int round = 0; round < 40; round++) {
            for (int cell = CELLS; cell < CELLS + 20; cell++) {
                first.put(restored.state(), cell, Driver.value(round, 100));
            }
            later = first.checkpoint(List.of(restored.state()));
        }
        Driver second = boot(otherDisk, 8 * MIB);
        BinState bin = second.restore(later, 0, Urgency.NOW);
        for (int cell = 0; cell < CELLS + 20; cell++) {
            assertThat(second.get(bin, cell)).isEqualTo(cell < CELLS ? valueOf(cell) : Driver.value(39, 100));
        }
    }

    private static byte[] valueOf(int cell) {
        return cell % 10 == 0
                ? null
                : "%d/%-200d".formatted(cell % 7 == 0 ? 7 : 1, cell).getBytes(UTF_8);
    }

    private void unpack(String resource) throws IOException {
        try (ZipInputStream zip = new ZipInputStream(getClass().getResourceAsStream(resource))) {
            for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
                if (!entry.isDirectory()) {
                    store.files.put(entry.getName(), zip.readAllBytes());
                }
            }
        }
    }
}
