package dev.tidewater.sim.state;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.base.Clock;
import dev.tidewater.core.coordinator.retention.RecoveryNeeds;
import dev.tidewater.core.coordinator.retention.Swept;
import dev.tidewater.core.ledger.Share;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.savepoint.Exporter;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.Retained;
import dev.tidewater.core.state.StoreFindings;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Machine;
import dev.tidewater.sim.world.Network;
import dev.tidewater.state.savepoint.CheckpointExport;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.state.upkeep.Sweeper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/// A store in memory for the production state backend and [Sweeper].
public final class RealStore implements Store {
    /// Names repeat from lane to lane.
    private record File(Folder folder, String name) {}

    private final Map<String, Folder> folders = new HashMap<>();
    private final Set<File> copied = new HashSet<>();
    /// What a fault has deleted, and not the collector.
    private final Set<File> lost = new HashSet<>();

    private final Sweeper sweeper;
    private final Network network;
    private final Dice dice;
    private final StateHabits habits;

    public RealStore(Network network, Dice dice, StateHabits habits, int lanes, Clock clock) {
        this.network = network;
        this.dice = dice;
        this.habits = habits;
        sweeper = new Sweeper(client(), lanes, clock, 0);
    }

    @Override
    public Drive newDrive(Machine machine) {
        return new RealDrive(machine, client(() -> network.carries(machine, this), copied::add), dice, habits);
    }

    /// Only the manifest's presence is checked. A file that is missing shows when the checkpoint is loaded.
    @Override
    public boolean holds(LaneId lane, CheckpointId id, int bin) {
        return folder(lane).files.containsKey(manifestOf(id)) || lost.contains(new File(folder(lane), manifestOf(id)));
    }

    @Override
    public StoreFindings sweep(LaneId lane, Retained retained, Set<String> suspects) {
        return sweeper.sweep(lane, retained, suspects);
    }

    @Override
    public Swept sweep(LaneId lane, RecoveryNeeds needed, Set<String> suspects) {
        return sweeper.sweep(lane, needed, suspects);
    }

    @Override
    public boolean hasFiles(LaneId lane, Map<CheckpointId, BinSet> checkpoints) {
        return sweeper.hasFiles(lane, checkpoints);
    }

    @Override
    public Share export(Exporter.Task task, CheckpointStore target) throws IOException {
        return CheckpointExport.run(client(), task, target, Runnable::run, () -> {});
    }

    /// One that always reaches it.
    public CheckpointStore client() {
        return client(() -> true, _ -> {});
    }

    /// Of all files, with their folders.
    public Set<String> names() {
        return folders.entrySet().stream()
                .flatMap(folder -> folder.getValue().files.keySet().stream().map(name -> folder.getKey() + "/" + name))
                .collect(Collectors.toSet());
    }

    /// Deletes, shortens or corrupts about half of a lane's files, whatever needs them.
    public void damage(LaneId lane, Dice dice) {
        Folder folder = folder(lane);
        for (String name : List.copyOf(folder.files.keySet())) {
            switch (dice.below(6)) {
                case 0 -> lose(folder, name);
                case 1 -> folder.files.computeIfPresent(name, (_, bytes) -> Arrays.copyOf(bytes, bytes.length / 2));
                case 2 -> folder.corrupt(name::equals);
                default -> {}
            }
        }
    }

    /// Returns what puts the whole store back to how it is now.
    public Runnable backUp() {
        Map<String, Map<String, byte[]>> backup = new HashMap<>();
        folders.forEach((name, folder) -> backup.put(name, Map.copyOf(folder.files)));
        return () -> folders.forEach((name, folder) -> {
            List.copyOf(folder.files.keySet()).forEach(file -> lose(folder, file));
            folder.files.putAll(backup.getOrDefault(name, Map.of()));
        });
    }

    /// Returns what empties each file that is written from now on, as a power cut does to those that were not synced.
    /// What has been deleted meanwhile stays deleted.
    public Runnable stopSyncing() {
        Set<File> synced = new HashSet<>();
        folders.values().forEach(folder -> folder.files.keySet().forEach(name -> synced.add(new File(folder, name))));
        return () -> folders.values()
                .forEach(folder -> folder.files.replaceAll(
                        (name, bytes) -> synced.contains(new File(folder, name)) ? bytes : new byte[0]));
    }

    /// Deletes every pack, and leaves the manifests that name them.
    public void losePacks() {
        folders.values()
                .forEach(folder -> List.copyOf(folder.files.keySet()).stream()
                        .filter(name -> name.endsWith(".pack"))
                        .forEach(name -> lose(folder, name)));
    }

    private void lose(Folder folder, String name) {
        folder.files.remove(name);
        lost.add(new File(folder, name));
    }

    @Override
    public void corruptManifest(LaneId lane, CheckpointId id) {
        folder(lane).corrupt(manifestOf(id)::equals);
    }

    @Override
    public void corruptFiles(LaneId lane, CheckpointId id) {
        if (!holds(lane, new CheckpointId(id.writer(), id.sequence() + 1), 0)) {
            folder(lane)
                    .corrupt(name ->
                            name.startsWith(prefixOf(id) + "-") && !copied.contains(new File(folder(lane), name)));
        }
    }

    private static String manifestOf(CheckpointId id) {
        return prefixOf(id) + ".manifest";
    }

    private static String prefixOf(CheckpointId id) {
        return "w" + id.writer() + "-s" + id.sequence();
    }

    private Folder folder(LaneId lane) {
        return folder("lane-" + lane.stage() + "-" + lane.index());
    }

    private Folder folder(String name) {
        return folders.computeIfAbsent(name, _ -> new Folder());
    }

    private CheckpointStore client(BooleanSupplier reachable, Consumer<File> onRead) {
        return new CheckpointStore() {
            private Folder reach(String folder) throws IOException {
                if (!reachable.getAsBoolean()) {
                    throw new IOException("no answer");
                }
                return folder(folder);
            }

            @Override
            public void put(String folder, String name, Content content) throws IOException {
                Folder target = reach(folder);
                ByteArrayOutputStream bytes = new ByteArrayOutputStream();
                content.writeTo(bytes);
                target.files.put(name, bytes.toByteArray());
                // The answer may be lost too.
                reach(folder);
            }

            @Override
            public byte[] get(String folder, String name) throws IOException {
                return reach(folder).get(name).clone();
            }

            @Override
            public void read(String folder, String name, long offset, byte[] into, int length) throws IOException {
                reach(folder).read(name, offset, into, length);
                onRead.accept(new File(folder(folder), name));
            }

            @Override
            public List<String> list(String folder) throws IOException {
                return List.copyOf(reach(folder).files.keySet());
            }

            @Override
            public void delete(String folder, String name) throws IOException {
                reach(folder).files.remove(name);
            }

            @Override
            public String toString() {
                return "memory";
            }
        };
    }
}
