package dev.tidewater.state.savepoint;

import dev.tidewater.core.ledger.Share;
import dev.tidewater.core.savepoint.Exporter;
import dev.tidewater.state.offline.CheckpointReader;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.util.concurrent.Executor;

/// Copies bins from a checkpoint to a savepoint. It blocks on both stores, and may be repeated.
public final class CheckpointExport {
    /// Enough for the runs of one shard, which are read side by side.
    public static final int READERS = 16;

    private CheckpointExport() {}

    /// Calls `pause` after each bin and each data file. It may rest, or throw to end the work.
    ///
    /// @param readers makes the requests to `from`
    public static Share run(
            CheckpointStore from, Exporter.Task task, CheckpointStore to, Executor readers, Runnable pause)
            throws IOException {
        CheckpointReader checkpoint = new CheckpointReader(from, task.lane(), task.checkpoint());
        ShareWriter share = new ShareWriter(
                to, task.name(), task.lane().stage(), task.lane().index());
        for (int bin : task.bins().toArray()) {
            share.add(task.translator().readExtra(bin, checkpoint.extra(bin), share));
            checkpoint.scan(bin, readers, cell -> {
                long before = share.storedBytes();
                task.translator().readCell(cell.key, cell.value, share);
                if (share.storedBytes() != before) {
                    pause.run();
                }
            });
            task.translator().endBin(bin, share);
            pause.run();
        }
        return share.finish();
    }
}
