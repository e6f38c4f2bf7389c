package dev.tidewater.tools.chaos;

import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.Retained;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.UserError;
import dev.tidewater.state.io.SystemClock;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.state.upkeep.Sweeper;
import dev.tidewater.tools.verify.KafkaLogs;
import dev.tidewater.tools.verify.Ledgers;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.apache.kafka.common.KafkaException;

/// Takes files from the store, or spoils them, whatever needs them, and then sees that the cluster makes it whole.
final class StoreHarm {
    private static final Duration HEALING = Duration.ofMinutes(2);

    private record File(String folder, String name) {}

    private final Rig rig;
    private final CheckpointStore store;
    private final Random random;

    StoreHarm(Rig rig, CheckpointStore store, Random random) {
        this.rig = rig;
        this.store = store;
        this.random = random;
    }

    static String folder(LaneId lane) {
        return "lane-" + lane.stage() + "-" + lane.index();
    }

    /// Deletes about a third of all files.
    void lose() throws IOException {
        for (File file : some()) {
            store.delete(file.folder(), file.name());
        }
    }

    /// Flips a bit in as many, or cuts them short.
    void spoil() throws IOException {
        for (Map.Entry<File, byte[]> file : read(some()).entrySet()) {
            byte[] bytes = file.getValue();
            int at = random.nextInt(bytes.length);
            bytes[at] ^= 1;
            write(file.getKey(), random.nextBoolean() ? bytes : Arrays.copyOf(bytes, at));
        }
    }

    /// Copies the store, and after a time puts that copy in its place.
    void putBack(Duration by) throws IOException {
        Map<File, byte[]> backup = read(all());
        Waits.sleep(by);
        for (File file : all()) {
            if (backup.remove(file) == null) {
                store.delete(file.folder(), file.name());
            }
        }
        for (Map.Entry<File, byte[]> file : backup.entrySet()) {
            write(file.getKey(), file.getValue());
        }
    }

    /// Waits until each lane has been seen with every byte that its ledger needs.
    void awaitWhole() {
        for (LaneId lane : rig.cluster().layout().lanes()) {
            if (!Waits.until(HEALING, Duration.ofMillis(500), () -> isWhole(lane))) {
                throw new UserError("the checkpoints of lane " + lane + " stayed damaged");
            }
        }
    }

    /// A new sweeper reads more than a lane of this cluster holds. Told of no publications, it deletes nothing.
    private boolean isWhole(LaneId lane) {
        try {
            Retained retained = new Ledgers(rig.cluster().layout(), new KafkaLogs(rig.kafka()))
                    .history(lane)
                    .ledger()
                    .retained();
            return new Sweeper(store, 1, new SystemClock(), 0)
                    .sweep(lane, new Retained(retained.live(), Map.of(), Set.of()), Set.of())
                    .isWhole();
        } catch (UserError | KafkaException | IllegalStateException anotherFault) {
            return false;
        }
    }

    private List<File> some() throws IOException {
        return all().stream().filter(_ -> random.nextInt(3) == 0).toList();
    }

    private List<File> all() throws IOException {
        List<File> files = new ArrayList<>();
        for (LaneId lane : rig.cluster().layout().lanes()) {
            store.list(folder(lane)).stream()
                    .filter(name -> !name.endsWith(".tmp"))
                    .forEach(name -> files.add(new File(folder(lane), name)));
        }
        return files;
    }

    private Map<File, byte[]> read(List<File> files) throws IOException {
        Map<File, byte[]> contents = new HashMap<>();
        for (File file : files) {
            try {
                contents.put(file, store.get(file.folder(), file.name()));
            } catch (NoSuchFileException collected) {
                // Nothing needs it any more.
            }
        }
        contents.values().removeIf(bytes -> bytes.length == 0);
        return contents;
    }

    private void write(File file, byte[] bytes) throws IOException {
        store.put(file.folder(), file.name(), out -> out.write(bytes));
    }
}
