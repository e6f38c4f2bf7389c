package dev.tidewater.state.offline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.state.BinState;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.DamagedCheckpointException;
import dev.tidewater.state.Driver;
import dev.tidewater.state.OnFakeTime;
import dev.tidewater.state.format.Sizes;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// A bin whose oldest runs are several chunks long, and are shared by shards that have been split since.
class ScanTest extends OnFakeTime {
    private static final int CELLS = 12_000;

    private final Map<String, Integer> expected = new HashMap<>();
    private CheckpointId id;

    @BeforeEach
    void write() throws IOException {
        Driver driver = boot(disk, 32 * MIB, new Sizes(5 * MIB, MIB));
        BinState bin = driver.backend.empty(Driver.LANE, 0);
        for (int round = 0; round < 3; round++) {
            for (int key = 0; key < (round == 0 ? CELLS / 3 : CELLS); key += round == 2 ? 7 : 1) {
                String name = new String(Driver.key(key).toArray(), UTF_8);
                if (round == 2) {
                    bin.remove(Driver.key(key));
                    expected.remove(name);
                } else if (round == 0 || key % 2 == 0 || key >= CELLS / 3) {
                    byte[] value = Driver.value(3L * key + round, 1_000);
                    driver.put(bin, key, value);
                    expected.put(name, Arrays.hashCode(value));
                }
            }
            id = driver.checkpoint(List.of(bin));
        }
    }

    @Test
    void eachCellIsShownOnceWithItsNewestValue() throws IOException {
        try (ExecutorService readers = Executors.newFixedThreadPool(4)) {
            assertThat(scan(readers)).isEqualTo(expected);
        }
    }

    @Test
    void damageAndAnAbsentStoreEndTheScan() throws IOException {
        byte[] largest = store.files.values().stream()
                .max(Comparator.comparingInt(file -> file.length))
                .orElseThrow();
        largest[largest.length / 2] ^= 1;
        assertThatThrownBy(() -> scan(Runnable::run)).isInstanceOf(DamagedCheckpointException.class);
        assertThatThrownBy(() -> scan(read -> {
                    store.away = true;
                    read.run();
                }))
                .isInstanceOf(IOException.class);
    }

    private Map<String, Integer> scan(Executor readers) throws IOException {
        Map<String, Integer> shown = new HashMap<>();
        new CheckpointReader(store, Driver.LANE, id).scan(0, readers, cell -> {
            String name = new String(cell.key.toArray(), UTF_8);
            assertThat(shown.put(name, Arrays.hashCode(cell.value.toArray()))).isNull();
        });
        return shown;
    }
}
