package dev.tidewater.sim.state;

import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.DamagedCheckpointException;
import dev.tidewater.core.state.Retained;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Machine;
import dev.tidewater.sim.world.Network;
import dev.tidewater.state.CheckpointStore;
import dev.tidewater.state.Collector;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/// A store in memory for the production state backend and collector.
public final class RealStore implements Store {
    /// Names repeat from lane to lane.
    private record Copied(Folder folder, String name) {}

    private final Map<String, Folder> folders = new HashMap<>();
    private final Set<Copied> copied = new HashSet<>();
    private final Network network;
    private final Dice dice;
    private final StateHabits habits;

    public RealStore(Network network, Dice dice, StateHabits habits) {
        this.network = network;
        this.dice = dice;
        this.habits = habits;
    }

    @Override
    public Drive newDrive(Machine machine) {
        return new RealDrive(machine, client(() -> network.carries(machine, this)), dice, habits);
    }

    /// Only the manifest's presence is checked. A file that is missing shows when the checkpoint is loaded.
    @Override
    public boolean holds(LaneId lane, CheckpointId id, int bin) {
        return folder(lane).files.containsKey(manifestOf(id));
    }

    @Override
    public void collect(LaneId lane, Retained retained) {
        try {
            Collector.collect(client(() -> true), lane, retained);
        } catch (DamagedCheckpointException _) {
            // A manifest is corrupt, or a newer prefix of the ledger has been acted on. Nothing was deleted.
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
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
                            name.startsWith(prefixOf(id) + "-") && !copied.contains(new Copied(folder(lane), name)));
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

    private CheckpointStore client(BooleanSupplier reachable) {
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
                copied.add(new Copied(folder(folder), name));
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
