package dev.tidewater.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.DamagedCheckpointException;
import dev.tidewater.core.state.Prefetcher;
import dev.tidewater.core.state.Retained;
import dev.tidewater.core.state.StateBackend.Capture;
import dev.tidewater.core.state.StateBackend.Restored;
import dev.tidewater.core.state.StateBackend.Urgency;
import dev.tidewater.state.io.Scheduler.Pool;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.state.upkeep.Collector;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Random operations on the real backend, with little memory, checked against maps. A seed replays a run on fake time.
@Tag("slow")
class ModelTest {
    private static final int BINS = 4;
    private static final int KEYS = 1_500;

    private record Saved(CheckpointId id, List<Map<Integer, byte[]>> cells, List<byte[]> extras) {}

    private interface Machine {
        Driver boot(long writer) throws IOException;
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("tidewater.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void matchesMapsThroughRestartsAndFaults(int seed) throws IOException {
        FakeTime time = new FakeTime(seed);
        FakeFiles disk = new FakeFiles();
        FakeFiles store = new FakeFiles();
        long memory = (seed % 3 == 0 ? 8L : 1L) << 20;
        boolean corrupts = seed % 2 == 1;
        Model model = new Model(seed, store, writer -> new Driver(time, disk, store, memory, writer), corrupts);
        Random random = new Random(~seed);
        model.run(() -> {
            FakeFiles victim = random.nextBoolean() ? disk : store;
            if (corrupts && !disk.files.isEmpty() && random.nextBoolean()) {
                disk.corrupt(List.copyOf(disk.files.keySet()).get(random.nextInt(disk.files.size())), random);
            } else {
                disk.full = victim.equals(disk);
                store.away = victim.equals(store);
                time.schedule(Pool.UPKEEP, random.nextInt(50_000_000), () -> {
                    disk.full = false;
                    store.away = false;
                });
            }
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 6})
    void matchesMapsOnRealThreadsAndFiles(int mebibytes, @TempDir Path folder) throws IOException {
        CheckpointStore store = CheckpointStore.open(folder.resolve("store").toString());
        new Model(
                        mebibytes,
                        store,
                        writer -> Driver.onThreads(folder.resolve("disk"), store, (long) mebibytes << 20, writer),
                        false)
                .run(() -> {});
    }

    private static final class Model {
        private final Random random;
        private final CheckpointStore store;
        private final Machine machine;
        private final boolean mayBeDamaged;
        private final Map<Long, Long> published = new HashMap<>();
        private final Set<Long> evicted = new HashSet<>();
        private final List<BinState> bins = new ArrayList<>();
        private List<Map<Integer, byte[]>> cells =
                Stream.<Map<Integer, byte[]>>generate(HashMap::new).limit(BINS).toList();
        private Saved current = new Saved(CheckpointId.ORIGIN, copy(cells), Collections.nCopies(BINS, new byte[0]));
        private Saved pending;
        private CompletableFuture<Void> stored;
        private Driver driver;
        private int checkpoints;

        Model(int seed, CheckpointStore store, Machine machine, boolean mayBeDamaged) throws IOException {
            random = new Random(seed);
            this.store = store;
            this.machine = machine;
            this.mayBeDamaged = mayBeDamaged;
            driver = machine.boot(1);
            load();
        }

        void run(Runnable fault) throws IOException {
            for (int step = 0; step < 60_000; step++) {
                try {
                    act(fault);
                } catch (DamagedCheckpointException e) {
                    assertThat(mayBeDamaged)
                            .as("damage without corruption: %s", e)
                            .isTrue();
                    restart();
                }
            }
            assertThat(checkpoints).isGreaterThan(3);
            restart();
            for (int bin = 0; bin < BINS; bin++) {
                for (int key = 0; key < KEYS; key++) {
                    check(bin, key);
                }
            }
            driver.close();
            assertThat(driver.host.memoryUsedBytes()).isZero();
        }

        private void act(Runnable fault) throws IOException {
            int bin = random.nextInt(1 + random.nextInt(BINS));
            int key = random.nextInt(1 + random.nextInt(KEYS));
            int choice = random.nextInt(10_000);
            if (choice < 1_500) {
                event(bin, key);
            } else if (choice < 4_000) {
                byte[] value = Driver.value(random.nextLong(), valueLength(key));
                driver.put(bins.get(bin), key, value);
                cells.get(bin).put(key, value);
            } else if (choice < 5_000) {
                bins.get(bin).remove(Driver.key(key));
                cells.get(bin).remove(key);
            } else if (choice < 5_500) {
                // A dry run, whose read may be overtaken by a write.
                bins.get(bin).get(Driver.key(key), new ByteWriter());
            } else if (choice < 8_000) {
                check(bin, key);
            } else if (choice < 9_980) {
                driver.step();
            } else if (choice < 9_995) {
                checkpoint();
            } else if (choice < 9_998) {
                fault.run();
            } else if (choice < 9_999) {
                driver.await(() -> bins.get(bin).isWarm() || bins.get(bin).damage() != null);
            } else {
                restart();
            }
        }

        /// Reads and writes as a step does. Keys share habits, whose cells may be long gone when they come again.
        private void event(int bin, int key) {
            BinState state = bins.get(bin);
            Prefetcher prefetcher = driver.backend.prefetcher();
            driver.await(() -> !driver.backend.isFull());
            prefetcher.expect(new int[] {key}, 0, 1);
            prefetcher.beginKey(key);
            check(bin, key);
            int place = state.lastPlace();
            for (int left = random.nextInt(3); left > 0; left--) {
                byte[] value = Driver.value(random.nextLong(), valueLength(key));
                if (!state.overwrite(place, Slice.of(value))) {
                    state.put(Driver.key(key), Slice.of(value));
                }
                cells.get(bin).put(key, value);
            }
            check(bin, (key + random.nextInt(2)) % KEYS);
            prefetcher.endKey();
        }

        private int valueLength(int key) {
            if (random.nextInt(500) == 0) {
                return random.nextInt(70_000);
            }
            return random.nextInt(4) == 0 ? random.nextInt(1_500) : key % 4 * 350;
        }

        private void check(int bin, int key) {
            assertThat(Arrays.equals(
                            driver.get(bins.get(bin), key), cells.get(bin).get(key)))
                    .as("bin %d, key %d", bin, key)
                    .isTrue();
        }

        private void checkpoint() throws IOException {
            if (pending != null) {
                driver.await(stored::isDone);
                if (stored.isCompletedExceptionally()) {
                    throw (DamagedCheckpointException) stored.exceptionNow();
                }
                current = pending;
                checkpoints++;
                published.put(current.id().writer(), current.id().sequence());
                collect();
            }
            List<byte[]> extras = Stream.generate(
                            () -> Driver.value(random.nextLong(), random.nextInt(1 << random.nextInt(19))))
                    .limit(BINS)
                    .toList();
            pending = new Saved(driver.nextId(), copy(cells), extras);
            stored = driver.backend.checkpoint(
                    Driver.LANE,
                    pending.id(),
                    IntStream.range(0, BINS)
                            .mapToObj(i -> new Capture(i, bins.get(i), () -> extras.get(i)))
                            .toList());
        }

        /// The collector is sometimes killed half-way, and sometimes finds the store away.
        private void collect() throws IOException {
            Retained retained = new Retained(Map.of(current.id(), BinSet.range(0, BINS)), published, evicted);
            if (store instanceof FakeFiles fake) {
                fake.deletesLeft = random.nextInt(20);
                try {
                    Collector.collect(store, Driver.LANE, retained);
                } catch (IOException e) {
                    assertThat(e.getMessage()).isIn("killed", "away");
                }
            } else {
                Collector.collect(store, Driver.LANE, retained);
            }
        }

        private void restart() throws IOException {
            evicted.add(driver.writer);
            pending = null;
            switch (random.nextInt(3)) {
                case 0 -> driver.retire(driver.writer + 1);
                case 1 -> {
                    driver.close();
                    driver = machine.boot(driver.writer + 1);
                }
                default -> {
                    evicted.remove(driver.writer);
                    bins.forEach(BinState::close);
                    driver.await(() -> stored == null || stored.isDone());
                }
            }
            stored = null;
            load();
        }

        private void load() {
            driver.backend.setCopyRate(5 << 20);
            Urgency urgency = random.nextBoolean() ? Urgency.NOW : Urgency.PACED;
            bins.clear();
            for (Restored restored :
                    driver.await(driver.backend.restore(Driver.LANE, current.id(), BinSet.range(0, BINS), urgency))) {
                assertThat(restored.extra())
                        .isEqualTo(ByteBuffer.wrap(current.extras().get(restored.bin())));
                bins.add(restored.state());
            }
            cells = copy(current.cells());
        }

        private static List<Map<Integer, byte[]>> copy(List<Map<Integer, byte[]>> maps) {
            return maps.stream().<Map<Integer, byte[]>>map(HashMap::new).toList();
        }
    }
}
