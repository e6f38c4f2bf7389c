package dev.tidewater.tools.verify;

import dev.tidewater.api.graph.Graph;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Layout;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/// What the parts of one check share.
///
/// @param versions gives the job's later versions by their ids
/// @param ends not yet known while the check follows a running job
record Scope(
        Layout layout,
        Function<String, Graph> versions,
        Logs logs,
        Notes notes,
        Spool spool,
        Duration patience,
        CompletableFuture<Ends> ends,
        Verdict.Builder verdict) {
    /// Where the check stops in a partition, or [Long#MAX_VALUE] while that is not known.
    long end(Partition partition) {
        return ends.isDone() ? ends.join().of(partition) : Long.MAX_VALUE;
    }
}
