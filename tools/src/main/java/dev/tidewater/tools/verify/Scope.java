package dev.tidewater.tools.verify;

import dev.tidewater.api.graph.Graph;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Layout;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/// What the parts of one check share.
///
/// @param versions gives the job's later versions by their ids
/// @param ends not yet known while the check follows a running job
/// @param progress for the input lanes and their sinks, the offset before which the first pass is done
record Scope(
        Layout layout,
        Function<String, Graph> versions,
        Logs logs,
        Notes notes,
        Spool spool,
        Duration patience,
        CompletableFuture<Ends> ends,
        Map<Partition, Long> progress,
        Verdict.Builder verdict) {}
