package dev.tidewater.sim.state;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;
import static dev.tidewater.sim.world.Scheduler.US;
import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.DamagedCheckpointException;
import dev.tidewater.core.state.Listing;
import dev.tidewater.core.state.StateBackend;
import dev.tidewater.sim.state.SimStore.Image;
import dev.tidewater.sim.world.Actor;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Network;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// One writer's state. It takes every liberty that [StateBackend] allows, and refuses calls that it does not.
public final class SimBackend implements StateBackend {
    private static final long RETRY_NS = 100 * MS;
    /// A store that takes longer counts as overloaded, by the square of that.
    private static final long PROMPT_NS = 200 * MS;

    private static final long IDLE_MS = 180;

    final SimStore store;
    final SimDrive disk;
    private final Actor actor;
    private final Network network;
    private final Dice dice;
    private final StateHabits habits;
    private final Set<SimBin> open = new LinkedHashSet<>();
    private final Set<LaneId> checkpointing = new HashSet<>();
    private long damageCount;
    private long copyBytesPerSecond = Long.MAX_VALUE;
    private int writes;
    private boolean flushing;
    private boolean storeAway;

    SimBackend(SimStore store, SimDrive disk, Actor actor, Network network, Dice dice, StateHabits habits) {
        this.store = store;
        this.disk = disk;
        this.actor = actor;
        this.network = network;
        this.dice = dice;
        this.habits = habits;
    }

    @Override
    public BinState empty(LaneId lane, int bin) {
        return open(lane, List.of(), Urgency.NOW);
    }

    private SimBin open(LaneId lane, List<SimFile> files, Urgency urgency) {
        SimBin bin = new SimBin(this, lane, files, urgency);
        open.add(bin);
        return bin;
    }

    @Override
    public CompletableFuture<List<Restored>> restore(LaneId lane, CheckpointId from, BinSet bins, Urgency urgency) {
        CompletableFuture<List<Restored>> result = new CompletableFuture<>();
        atStore(0, () -> {
            Map<Integer, Image> manifest = store.manifest(lane, from);
            if (manifest == null) {
                result.completeExceptionally(new DamagedCheckpointException(from + " is corrupt or gone", null));
            } else if (!result.isCancelled()) {
                List<Restored> restored = new ArrayList<>();
                for (int bin : bins.toArray()) {
                    Image image = requireNonNull(manifest.get(bin), () -> from + " does not hold bin " + bin);
                    restored.add(new Restored(
                            bin,
                            open(lane, image.files(), urgency),
                            image.extra().duplicate()));
                }
                result.complete(restored);
            }
        });
        return result;
    }

    @Override
    public boolean dropBase(BinState state) {
        return ((SimBin) state).dropBase();
    }

    @Override
    public CompletableFuture<Listing> list(LaneId lane, CheckpointId id, CheckpointId earlier) {
        CompletableFuture<Listing> result = new CompletableFuture<>();
        atStore(0, () -> {
            Map<Integer, Image> manifest = store.manifest(lane, id);
            if (manifest == null) {
                result.completeExceptionally(new DamagedCheckpointException(id + " is corrupt or gone", null));
            } else {
                result.complete((bin, state) -> ((SimBin) state)
                        .rebase(requireNonNull(manifest.get(bin)).files()).stream()
                                .filter(file -> id.hadBy(earlier, file.writtenFor))
                                .mapToLong(file -> file.bytes)
                                .sum());
            }
        });
        return result;
    }

    @Override
    public void hurry(BinState state) {
        ((SimBin) state).hurry();
    }

    @Override
    public CompletableFuture<Void> checkpoint(LaneId lane, CheckpointId id, List<Capture> bins) {
        beginCheckpoint(lane);
        Map<Integer, List<SimFile>> files = new HashMap<>();
        bins.forEach(bin -> files.put(bin.bin(), ((SimBin) bin.state()).seal(id, habits.mergeAtFiles())));
        List<SimFile> written = files.values().stream()
                .flatMap(List::stream)
                .filter(file -> file.writtenFor.equals(id))
                .toList();
        CompletableFuture<Void> result = new CompletableFuture<>();
        atStore(0, () -> {
            if (bins.stream().anyMatch(bin -> bin.state().damage() != null)) {
                checkpointing.remove(lane);
                bins.forEach(bin -> ((SimBin) bin.state()).unseal(id));
                result.completeExceptionally(new DamagedCheckpointException("a bin of " + id + " is damaged", null));
                return;
            }
            store.put(lane, written);
            disk.onUploaded(written);
            atStore(0, () -> {
                Map<Integer, Image> manifest = new HashMap<>();
                for (Capture bin : bins) {
                    ByteBuffer extra = ByteBuffer.wrap(bin.extra().get());
                    manifest.put(bin.bin(), new Image(requireNonNull(files.get(bin.bin())), extra));
                }
                store.put(lane, id, manifest);
                checkpointing.remove(lane);
                result.complete(null);
            });
        });
        return result;
    }

    /// It has all of its bin's cells, and so builds on no file.
    private record Frozen(Capture bin, Map<ByteBuffer, byte[]> cells) implements Snapshot {
        @Override
        public void close() {}
    }

    @Override
    public List<Snapshot> snapshot(List<Capture> bins) {
        return bins.stream()
                .<Snapshot>map(bin -> new Frozen(bin, ((SimBin) bin.state()).allCells()))
                .toList();
    }

    @Override
    public CompletableFuture<Void> save(LaneId lane, CheckpointId id, List<Snapshot> bins) {
        beginCheckpoint(lane);
        Map<Integer, Image> manifest = new HashMap<>();
        for (Snapshot snapshot : bins) {
            Frozen frozen = (Frozen) snapshot;
            manifest.put(
                    frozen.bin().bin(),
                    new Image(
                            List.of(new SimFile(id, frozen.cells())),
                            ByteBuffer.wrap(frozen.bin().extra().get())));
        }
        CompletableFuture<Void> result = new CompletableFuture<>();
        atStore(0, () -> {
            manifest.values().forEach(image -> store.put(lane, image.files()));
            store.put(lane, id, manifest);
            checkpointing.remove(lane);
            result.complete(null);
        });
        return result;
    }

    private void beginCheckpoint(LaneId lane) {
        if (!checkpointing.add(lane)) {
            throw new IllegalStateException("lane " + lane + " has two checkpoints under way");
        }
    }

    @Override
    public double checkpointStretch() {
        return store.overload();
    }

    /// Runs a request once the store can be reached, and the rate limit has let `pacedBytes` through.
    void atStore(long pacedBytes, Runnable request) {
        long pacedNs = pacedBytes * SECOND / Math.max(1, copyBytesPerSecond);
        long queuedNs = store.overload() > 1 ? (long) (PROMPT_NS * Math.sqrt(store.overload())) : 0;
        actor.postAfter(pacedNs + queuedNs + dice.scale(MS, habits.storeNs()), () -> {
            storeAway = !network.carries(actor.machine(), store);
            if (storeAway || disk.isFull()) {
                actor.postAfter(RETRY_NS, () -> atStore(0, request));
            } else {
                request.run();
            }
        });
    }

    void fromDisk(Runnable arrival) {
        actor.postAfter(
                disk.isSlow() ? dice.scale(10 * MS, Drive.SLOWEST_READ_NS) : dice.between(50, 1_000) * US, arrival);
    }

    boolean missesMemory() {
        return dice.chance(habits.coldShare());
    }

    /// Whether a slow disk has a cell that was written, and last used at this time.
    boolean hasEvicted(@Nullable Long usedMs) {
        return disk.isSlow() && usedMs != null && nowMs() - usedMs > IDLE_MS;
    }

    long nowMs() {
        return actor.machine().nowMs();
    }

    void onWrite() {
        if (++writes == habits.flushEvery()) {
            writes = 0;
            flushing = true;
            fromDisk(() -> flushing = false);
        }
    }

    void forget(SimBin bin) {
        open.remove(bin);
    }

    /// Has one of the open bins find that its local copy fails a checksum.
    void damageOneBin() {
        if (!open.isEmpty()) {
            dice.pick(List.copyOf(open)).damage("a local file is corrupt");
            actor.wake();
        }
    }

    /// How many bins have been opened and not closed.
    public int openBins() {
        return open.size();
    }

    void onDamage() {
        damageCount++;
    }

    @Override
    public long damageCount() {
        return damageCount;
    }

    @Override
    public void setCopyRate(long bytesPerSecond) {
        copyBytesPerSecond = bytesPerSecond;
    }

    @Override
    public boolean doWork() {
        return false;
    }

    @Override
    public boolean isFull() {
        return flushing || disk.isFull();
    }

    @Override
    public @Nullable String trouble() {
        if (disk.isFull()) {
            return "the disk is full";
        }
        return storeAway ? "the store cannot be reached" : null;
    }
}
