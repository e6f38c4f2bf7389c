package dev.tidewater.core.worker.checkpoint;

import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Landmarks;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Asks a sink for the landmark of its last batch, which vouches for the output of earlier owners too.
final class LastBatch {
    private final Log log;
    private final Partition sink;
    private final CompletableFuture<Long> end;
    private @Nullable CompletableFuture<Optional<Landmark>> last;

    LastBatch(Log log, Partition sink) {
        this.log = log;
        this.sink = sink;
        this.end = log.provenEnd(sink);
    }

    /// Returns whether it has its answer.
    boolean advance() {
        if (last == null && end.isDone()) {
            long offset = end.isCompletedExceptionally() ? -1 : end.resultNow() - 1;
            last = (offset < 0 ? Landmarks.NONE : log.landmarks()).at(sink, offset);
        }
        return last != null && last.isDone();
    }

    /// It is empty if the sink is, or cannot be asked. The savepoint's survey fails at such a sink.
    Stream<Sighting> found() {
        return last == null || last.isCompletedExceptionally()
                ? Stream.empty()
                : last.resultNow().map(landmark -> new Sighting(sink, landmark)).stream();
    }
}
