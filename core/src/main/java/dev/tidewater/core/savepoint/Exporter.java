package dev.tidewater.core.savepoint;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.Share;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.CheckpointId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/// Copies bins from a checkpoint in the job's store to a savepoint, without blocking its caller.
public interface Exporter {
    /// For a writer that has no store.
    Exporter NONE = _ -> CompletableFuture.failedFuture(new IOException("this writer cannot write savepoints"));

    /// Asks for the [Share] with this name.
    ///
    /// @param isUrgent whether the job's output is stopped until the savepoint is whole
    record Task(
            String url,
            String name,
            LaneId lane,
            CheckpointId checkpoint,
            BinSet bins,
            Translator translator,
            boolean isUrgent) {}

    /// Turns what a checkpoint holds into items. One thread at a time may use it.
    interface Translator {
        void readCell(Slice name, Slice value, Item.Sink sink) throws IOException;

        BinCounts readExtra(int bin, ByteBuffer extra, Item.Sink sink) throws IOException;

        /// Follows a bin's extra and cells.
        default void endBin(int bin, Item.Sink sink) throws IOException {}
    }

    /// The result fails with a message for an operator. Cancelling it ends the work.
    CompletableFuture<Share> export(Task task);
}
