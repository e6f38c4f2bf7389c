package dev.tidewater.core.bridge;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Partition;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/// In a job of the first format, keeps the records of added partitions behind those of the lane's own partition, which
/// its bin copies and no [Merge] sees. A key that moves to an added partition has its older records there.
///
/// It asks where the added partitions end, and only then where the own one does. Whatever was written before a record
/// within the first answer lies within the second.
final class AddedPartitions {
    private sealed interface Phase {}

    private record Idle() implements Phase {}

    private record Measuring(CompletableFuture<List<Long>> ends) implements Phase {}

    private record Waiting(List<Long> ends, CompletableFuture<Long> ownEnd) implements Phase {}

    private final Log log;
    private final Partition own;
    private final List<Inflow> added = new ArrayList<>();
    private Phase phase = new Idle();

    AddedPartitions(Log log, Partition own) {
        this.log = log;
        this.own = own;
    }

    void add(Inflow inflow) {
        inflow.holdBackFrom(0);
        added.add(inflow);
    }

    /// Begins to make way for the records that are held back, if there are any.
    void probe() {
        if (phase instanceof Idle && added.stream().anyMatch(Inflow::isHeldBack)) {
            phase = new Measuring(log.endOffsets(
                    added.stream().map(inflow -> inflow.partition).toList()));
        }
    }

    /// @param sentOffset the copies of the own partition's records before it have been appended
    void advance(long sentOffset) {
        switch (phase) {
            case Measuring(var ends) when ends.isCompletedExceptionally() -> phase = new Idle();
            case Measuring(var ends) when hasAnswer(ends) -> phase = new Waiting(ends.resultNow(), log.provenEnd(own));
            case Waiting(var _, var ownEnd) when ownEnd.isCompletedExceptionally() -> phase = new Idle();
            case Waiting(var ends, var ownEnd)
            when hasAnswer(ownEnd) && ownEnd.resultNow() <= sentOffset -> {
                for (int i = 0; i < ends.size(); i++) {
                    added.get(i).holdBackFrom(ends.get(i));
                }
                phase = new Idle();
            }
            case Idle _, Measuring _, Waiting _ -> {}
        }
    }

    private static boolean hasAnswer(CompletableFuture<?> question) {
        return question.state() == Future.State.SUCCESS;
    }
}
