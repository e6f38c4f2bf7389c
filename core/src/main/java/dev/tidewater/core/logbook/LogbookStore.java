package dev.tidewater.core.logbook;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.Footing;
import dev.tidewater.core.model.LaneId;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/// Keeps a [Logbook]'s entries. No call blocks, and each waits while the store is away, until it is cancelled.
///
/// Callers poll the futures, and attach nothing to them.
public interface LogbookStore {
    /// That of one of the job's layouts.
    LogbookStore ofLayout(int incarnation);

    /// Leaves out entries that are damaged.
    CompletableFuture<List<Logbook.Entry>> read();

    /// The same for one entry.
    CompletableFuture<Optional<Logbook.Entry>> read(String name);

    /// The same for the pages about one [Logbook.Page#subject].
    CompletableFuture<List<Logbook.Entry>> readPages(String subject);

    /// Completes when the entry is durable. It replaces any other of its [Logbook.Entry#name].
    CompletableFuture<?> write(Logbook.Entry entry);

    /// Completes when no entry has that name.
    CompletableFuture<?> delete(Logbook.Entry entry);

    /// The lanes in which a point's checkpoints lack a file, or have wrong bytes. It reads all of them.
    CompletableFuture<List<LaneId>> damagedLanes(RestorePoint point);

    /// The bins that have such files, among those of one lane. It may read a damaged file once for each bin.
    CompletableFuture<BinSet> damagedBins(LaneId lane, Footing footing);
}
