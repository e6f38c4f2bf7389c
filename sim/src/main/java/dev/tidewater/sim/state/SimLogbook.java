package dev.tidewater.sim.state;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.Footing;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.LogbookStore;
import dev.tidewater.core.logbook.RestorePoint;
import dev.tidewater.core.model.Json;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.sim.world.Actor;
import dev.tidewater.sim.world.Network;
import dev.tidewater.sim.world.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/// The logbook's files. They are away whenever the rest of the store is.
public final class SimLogbook {
    private static final long RETRY_NS = 500 * Scheduler.MS;

    private final Network network;
    private final Store store;
    private final List<Logbook.Undone> undone = new ArrayList<>();
    private final Map<String, byte[]> files = new TreeMap<>();
    private final List<Consumer<Logbook.Entry>> observers = new ArrayList<>();

    /// Those of all layouts and jobs in the same logs, by incarnation.
    private final Map<Integer, SimLogbook> family;

    public SimLogbook(Network network, Store store, int incarnation) {
        this(network, store, incarnation, new TreeMap<>());
    }

    private SimLogbook(Network network, Store store, int incarnation, Map<Integer, SimLogbook> family) {
        this.network = network;
        this.store = store;
        this.family = family;
        family.put(incarnation, this);
    }

    /// An empty one for a later layout or job.
    public SimLogbook next(Store its, int incarnation) {
        return new SimLogbook(network, its, incarnation, family);
    }

    /// Whether the job has gone back from a layout to an earlier one.
    public boolean isUndone(int incarnation) {
        return family.values().stream()
                .flatMap(each -> each.undone.stream())
                .anyMatch(each -> each.to() < incarnation && incarnation <= each.through());
    }

    public List<Logbook.Entry> entries() {
        return files.values().stream()
                .map(json -> Json.read(json, Logbook.Entry.class))
                .toList();
    }

    /// Replaces all files, as a backup does.
    public void putBack(List<Logbook.Entry> backup) {
        files.clear();
        backup.forEach(entry -> files.put(entry.name(), Json.write(entry)));
    }

    /// Returns what takes each file that is written from now on, as a power cut does to those that were not synced.
    public Runnable stopSyncing() {
        Map<String, byte[]> synced = Map.copyOf(files);
        return () -> files.entrySet().removeIf(file -> !Arrays.equals(file.getValue(), synced.get(file.getKey())));
    }

    /// Tells of each entry at the moment when it becomes durable.
    public void observe(Consumer<Logbook.Entry> observer) {
        observers.add(observer);
    }

    /// A client for one thread.
    public LogbookStore connect(Actor actor) {
        return new LogbookStore() {
            @Override
            public LogbookStore ofLayout(int incarnation) {
                return requireNonNull(family.get(incarnation)).connect(actor);
            }

            @Override
            public CompletableFuture<List<Logbook.Entry>> read() {
                return call(actor, SimLogbook.this::entries, new CompletableFuture<>());
            }

            @Override
            public CompletableFuture<Optional<Logbook.Entry>> read(String name) {
                return call(
                        actor,
                        () -> Optional.ofNullable(files.get(name)).map(json -> Json.read(json, Logbook.Entry.class)),
                        new CompletableFuture<>());
            }

            @Override
            public CompletableFuture<List<Logbook.Entry>> readPages(String subject) {
                return call(
                        actor,
                        () -> files.entrySet().stream()
                                .filter(file -> (file.getKey() + ".").startsWith(subject + "."))
                                .map(file -> Json.read(file.getValue(), Logbook.Entry.class))
                                .toList(),
                        new CompletableFuture<>());
            }

            @Override
            public CompletableFuture<BinSet> damagedBins(LaneId lane, Footing footing) {
                return call(
                        actor,
                        () -> footing.damagedBins(some -> store.hasFiles(lane, some)),
                        new CompletableFuture<>());
            }

            @Override
            public CompletableFuture<List<LaneId>> damagedLanes(RestorePoint point) {
                return call(
                        actor,
                        () -> point.lanes().stream()
                                .filter(lane -> !store.hasFiles(
                                        lane, point.footing(lane).stored()))
                                .toList(),
                        new CompletableFuture<>());
            }

            @Override
            public CompletableFuture<?> write(Logbook.Entry entry) {
                return call(actor, () -> put(entry), new CompletableFuture<>());
            }

            @Override
            public CompletableFuture<?> delete(Logbook.Entry entry) {
                return call(actor, () -> files.remove(entry.name()) != null, new CompletableFuture<>());
            }
        };
    }

    private Logbook.Entry put(Logbook.Entry entry) {
        files.put(entry.name(), Json.write(entry));
        if (entry instanceof Logbook.Undone decision) {
            undone.add(decision);
        }
        observers.forEach(observer -> observer.accept(entry));
        return entry;
    }

    private <T> CompletableFuture<T> call(Actor actor, Supplier<T> request, CompletableFuture<T> answer) {
        Runnable retry = () -> {
            var _ = call(actor, request, answer);
        };
        Runnable serve = () -> {
            T result = request.get();
            if (!network.send(store, actor.machine(), () -> actor.post(() -> answer.complete(result)))) {
                actor.postAfter(RETRY_NS, retry);
            }
        };
        if (!answer.isDone() && !network.send(actor.machine(), store, serve)) {
            actor.postAfter(RETRY_NS, retry);
        }
        return answer;
    }
}
