package dev.tidewater.tools.chaos;

import dev.tidewater.core.ledger.BinStatus;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.tools.verify.KafkaLogs;
import dev.tidewater.tools.verify.Ledgers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/// Flips a bit in the store, in a file of the checkpoint that a dead worker's successor is about to load.
final class StoreRot {
    private StoreRot() {}

    /// Returns whether the worker had such a checkpoint.
    static boolean strike(Rig rig, String worker, Random random) throws IOException {
        Ledgers ledgers = new Ledgers(rig.cluster().layout(), new KafkaLogs(rig.kafka()));
        List<LaneId> lanes = new ArrayList<>(rig.cluster().layout().lanes());
        Collections.shuffle(lanes, random);
        try (CheckpointStore store = rig.cluster().openStore()) {
            for (LaneId lane : lanes) {
                for (LaneLedger.Group group : ledgers.history(lane).ledger().groups()) {
                    if (isOwnCheckpoint(group.status(), worker)
                            && flip(store, lane, group.status().current().id(), random)) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    private static boolean isOwnCheckpoint(BinStatus status, String worker) {
        Tenure head = status.head();
        return head != null
                && head.writer().worker().equals(worker)
                && status.current().id().writer() == head.writer().id();
    }

    private static boolean flip(CheckpointStore store, LaneId lane, CheckpointId id, Random random) throws IOException {
        String folder = StoreHarm.folder(lane);
        List<String> files = store.list(folder).stream()
                .filter(name -> name.matches("w" + id.writer() + "-s" + id.sequence() + "(-\\d+\\.pack|\\.manifest)"))
                .sorted()
                .toList();
        if (files.isEmpty()) {
            return false;
        }
        String name = files.get(random.nextInt(files.size()));
        byte[] bytes = store.get(folder, name);
        bytes[random.nextInt(bytes.length)] ^= 1;
        store.put(folder, name, out -> out.write(bytes));
        return true;
    }
}
