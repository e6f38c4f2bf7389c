package dev.tidewater.sim.state;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.coordinator.savepoints.Chore;
import dev.tidewater.core.ledger.Share;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.savepoint.Exporter;
import dev.tidewater.core.state.DamagedCheckpointException;
import dev.tidewater.sim.world.Actor;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Network;
import dev.tidewater.sim.world.Scheduler;
import dev.tidewater.state.savepoint.SavepointException;
import dev.tidewater.state.savepoint.SavepointManifest;
import dev.tidewater.state.savepoint.SavepointWriter;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// The places that savepoints go to, in memory. The production code writes and reads their files.
public final class Archive {
    private final Map<String, CheckpointStore> places = new HashMap<>();
    private final Store store;
    private final Network network;
    private final List<LaneId> lanes;
    private final Clock clock;
    /// Its own, so that a run without savepoints is the same as if there were no such thing.
    private final Dice dice = new Dice(0);

    public Archive(Store store, Network network, List<LaneId> lanes, Clock clock) {
        this.store = store;
        this.network = network;
        this.lanes = lanes;
        this.clock = clock;
    }

    public CheckpointStore at(String url) {
        return places.computeIfAbsent(url, _ -> new RealStore(network, dice, StateHabits.BRISK, 1, clock).client());
    }

    /// For one writer. An export takes a while, waits for the store, and dies with its thread.
    public Exporter exporterOf(Actor actor) {
        return task -> {
            CompletableFuture<Share> result = new CompletableFuture<>();
            export(actor, task, result);
            return result;
        };
    }

    private void export(Actor actor, Exporter.Task task, CompletableFuture<Share> result) {
        actor.postAfter(dice.scale(Scheduler.MS, 2 * Scheduler.SECOND), () -> {
            if (result.isCancelled()) {
                return;
            }
            if (!network.carries(actor.machine(), store)) {
                export(actor, task, result);
                return;
            }
            try {
                result.complete(store.export(task, at(task.url())));
            } catch (IOException | DamagedCheckpointException e) {
                result.completeExceptionally(e);
            }
        });
    }

    /// Returns why it was refused, if it was.
    public @Nullable String perform(Chore chore) {
        SavepointWriter writer = new SavepointWriter(at(chore.run().url()), "job");
        try {
            switch (chore) {
                case Chore.Claim _ -> writer.claim();
                case Chore.Seal seal ->
                    writer.seal(new SavepointManifest(SavepointManifest.FORMAT, seal.job(), null, null, List.of())
                            .with(seal.landmarks()));
                case Chore.Delete _ -> writer.delete(lanes);
            }
            return null;
        } catch (SavepointException e) {
            return e.getMessage();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
