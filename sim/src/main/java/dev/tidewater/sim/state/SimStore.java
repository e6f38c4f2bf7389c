package dev.tidewater.sim.state;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.Share;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.savepoint.Exporter;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.DamagedCheckpointException;
import dev.tidewater.core.state.Retained;
import dev.tidewater.core.state.StoreFindings;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Machine;
import dev.tidewater.sim.world.Network;
import dev.tidewater.state.savepoint.ShareWriter;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// A model of the checkpoint store: manifests, and the files that they name.
public final class SimStore implements Store {
    /// One bin of a manifest. Its files are listed oldest first.
    record Image(List<SimFile> files, ByteBuffer extra) {}

    private static final class Shelf {
        final Map<CheckpointId, Map<Integer, Image>> manifests = new HashMap<>();
        final Set<CheckpointId> corruptManifests = new HashSet<>();
        final Set<SimFile> files = new HashSet<>();
    }

    private final Map<LaneId, Shelf> shelves = new HashMap<>();

    private final Network network;
    private final Dice dice;
    private final StateHabits habits;
    private double overload = 1;

    public SimStore(Network network, Dice dice, StateHabits habits) {
        this.network = network;
        this.dice = dice;
        this.habits = habits;
    }

    @Override
    public Drive newDrive(Machine machine) {
        return new SimDrive(this, network, dice.split(), habits);
    }

    /// Has it answer as late as a store does that makes writers' checkpoints so many times rarer.
    public void setOverload(double times) {
        overload = times;
    }

    double overload() {
        return overload;
    }

    private Shelf shelf(LaneId lane) {
        return shelves.computeIfAbsent(lane, _ -> new Shelf());
    }

    void put(LaneId lane, List<SimFile> files) {
        shelf(lane).files.addAll(files);
    }

    void put(LaneId lane, CheckpointId id, Map<Integer, Image> manifest) {
        if (shelf(lane).manifests.put(id, manifest) != null) {
            throw new IllegalStateException(id + " of lane " + lane + " was written twice");
        }
    }

    /// Null if it is corrupt or gone.
    @Nullable
    Map<Integer, Image> manifest(LaneId lane, CheckpointId id) {
        Shelf shelf = shelf(lane);
        return shelf.corruptManifests.contains(id) ? null : shelf.manifests.get(id);
    }

    boolean read(LaneId lane, SimFile file) {
        file.copied = true;
        return !file.corrupt && shelf(lane).files.contains(file);
    }

    @Override
    public boolean holds(LaneId lane, CheckpointId id, int bin) {
        Shelf shelf = shelf(lane);
        Image image = shelf.manifests.getOrDefault(id, Map.of()).get(bin);
        return image != null && shelf.files.containsAll(image.files());
    }

    @Override
    public Share export(Exporter.Task task, CheckpointStore target) throws IOException {
        Map<Integer, Image> manifest = manifest(task.lane(), task.checkpoint());
        ShareWriter share = new ShareWriter(
                target, task.name(), task.lane().stage(), task.lane().index());
        for (int bin : task.bins().toArray()) {
            Image image = manifest == null ? null : manifest.get(bin);
            if (image == null || !read(task.lane(), image.files().getFirst())) {
                throw new DamagedCheckpointException(task.checkpoint() + " is corrupt or gone", null);
            }
            share.add(task.translator().readExtra(bin, image.extra(), share));
            for (Map.Entry<ByteBuffer, byte[]> cell :
                    image.files().getFirst().cells.entrySet()) {
                task.translator().readCell(Slice.of(cell.getKey().array()), Slice.of(cell.getValue()), share);
            }
            task.translator().endBin(bin, share);
        }
        return share.finish();
    }

    @Override
    public void corruptManifest(LaneId lane, CheckpointId id) {
        shelf(lane).corruptManifests.add(id);
    }

    @Override
    public void corruptFiles(LaneId lane, CheckpointId id) {
        Shelf shelf = shelf(lane);
        Set<SimFile> own = new HashSet<>(shelf.files);
        own.removeIf(file -> !file.writtenFor.equals(id) || file.copied);
        shelf.manifests.forEach((other, manifest) -> {
            if (!other.equals(id)) {
                manifest.values().forEach(image -> image.files().forEach(own::remove));
            }
        });
        own.forEach(file -> file.corrupt = true);
    }

    @Override
    public StoreFindings sweep(LaneId lane, Retained retained, Set<String> suspects) {
        collect(lane, retained);
        return new StoreFindings(List.of(), 0, 0, null, null);
    }

    private void collect(LaneId lane, Retained retained) {
        Shelf shelf = shelf(lane);
        if (retained.live().keySet().stream().anyMatch(id -> manifest(lane, id) == null)) {
            return; // It is corrupt, or a newer prefix of the ledger has been acted on. Nobody knows what it named.
        }
        Set<SimFile> named = new HashSet<>();
        for (Map.Entry<CheckpointId, BinSet> live : retained.live().entrySet()) {
            shelf.manifests.getOrDefault(live.getKey(), Map.of()).forEach((bin, image) -> {
                if (live.getValue().contains(bin)) {
                    named.addAll(image.files());
                }
            });
        }
        shelf.files.removeIf(file -> !named.contains(file) && isDecided(file.writtenFor, retained));
        shelf.manifests.keySet().removeIf(id -> !retained.live().containsKey(id) && isDecided(id, retained));
    }

    /// Whether the checkpoint has been published, or never will be.
    private static boolean isDecided(CheckpointId id, Retained retained) {
        return retained.evicted().contains(id.writer())
                || retained.published().getOrDefault(id.writer(), 0L) >= id.sequence();
    }

    @Override
    public String toString() {
        return "the store";
    }
}
