package dev.tidewater.core.coordinator;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.Footing;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.LogbookStore;
import dev.tidewater.core.logbook.RestorePoint;
import dev.tidewater.core.model.LaneId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/// A store that answers at once, or while it is away not at all.
final class MemoryLogbook implements LogbookStore {
    private final Map<String, Logbook.Entry> entries = new TreeMap<>();
    boolean isAway;

    @Override
    public LogbookStore ofLayout(int incarnation) {
        throw new AssertionError("the job has one layout");
    }

    @Override
    public CompletableFuture<List<Logbook.Entry>> read() {
        return isAway ? new CompletableFuture<>() : CompletableFuture.completedFuture(List.copyOf(entries.values()));
    }

    @Override
    public CompletableFuture<?> delete(Logbook.Entry entry) {
        entries.remove(entry.name());
        return CompletableFuture.completedFuture(entry);
    }

    @Override
    public CompletableFuture<Optional<Logbook.Entry>> read(String name) {
        return read().thenApply(_ -> Optional.ofNullable(entries.get(name)));
    }

    @Override
    public CompletableFuture<List<Logbook.Entry>> readPages(String subject) {
        return read().thenApply(all -> all.stream()
                .filter(entry ->
                        entry instanceof Logbook.Page page && page.subject().equals(subject))
                .toList());
    }

    @Override
    public CompletableFuture<BinSet> damagedBins(LaneId lane, Footing footing) {
        return CompletableFuture.completedFuture(BinSet.EMPTY);
    }

    @Override
    public CompletableFuture<List<LaneId>> damagedLanes(RestorePoint point) {
        return CompletableFuture.completedFuture(List.of());
    }

    @Override
    public CompletableFuture<?> write(Logbook.Entry entry) {
        entries.put(entry.name(), entry);
        return CompletableFuture.completedFuture(entry);
    }
}
