package dev.tidewater.core.coordinator.savepoints;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/// Tells when the bridges have copied all that their topics held at some moment. With arrival time, a bridge's lanes
/// reach any time whatever is left to copy, so a cut alone would leave that behind.
final class Backlogs {
    private final Layout layout;
    private final Log log;
    private final Function<Stage, Map<Integer, Long>> copied;
    private final Map<Partition, CompletableFuture<Long>> ends = new HashMap<>();

    /// @param copied gives a bridge's offset in each partition
    Backlogs(Layout layout, Log log, Function<Stage, Map<Integer, Long>> copied) {
        this.layout = layout;
        this.log = log;
        this.copied = copied;
    }

    /// The topics whose bridges are not known to have passed the ends that they had at the first call.
    List<String> left() {
        return layout.stages().stream()
                .filter(stage -> stage.kind() == Stage.Kind.BRIDGE && !hasPassed(stage))
                .map(Stage::topic)
                .toList();
    }

    private boolean hasPassed(Stage bridge) {
        Map<Integer, Long> offsets = copied.apply(bridge);
        int partitions = log.partitions(bridge.topic());
        boolean hasPassed = partitions >= offsets.size();
        for (int index = 0; index < partitions; index++) {
            CompletableFuture<Long> end = ends.compute(
                    bridge.partition(index),
                    (partition, asked) ->
                            asked == null || asked.isCompletedExceptionally() ? log.provenEnd(partition) : asked);
            hasPassed &= end.isDone()
                    && !end.isCompletedExceptionally()
                    && offsets.getOrDefault(index, 0L) >= end.resultNow();
        }
        return hasPassed;
    }
}
