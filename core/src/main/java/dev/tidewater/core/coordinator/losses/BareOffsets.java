package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Stretch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Finds out whether a partition has no hole at the offsets whose loss an earlier release has accepted. That release
/// recorded no ranges, so they would excuse any later hole there.
final class BareOffsets {
    final Partition partition;
    private final Log log;
    private final Deque<Long> offsets;
    private final CompletableFuture<Long> end;
    private @Nullable Stretch stretch;
    private boolean isSeen;
    private boolean mayHaveHole;

    BareOffsets(Log log, Partition partition, List<Long> offsets) {
        this.log = log;
        this.partition = partition;
        this.offsets = new ArrayDeque<>(offsets);
        this.end = log.provenEnd(partition);
    }

    void advance() {
        mayHaveHole |= end.isCompletedExceptionally();
        if (isOver() || !end.isDone()) {
            return;
        }
        long offset = offsets.getFirst();
        if (offset >= end.resultNow()) {
            offsets.removeFirst();
            return;
        }
        if (stretch == null) {
            isSeen = false;
            stretch = new Stretch(log, partition, new Offsets(offset, offset + 1));
        }
        try {
            stretch.read(2, _ -> isSeen = true);
        } catch (LogGapException _) {
            mayHaveHole = true; // The partition's watch reports that.
            close();
            return;
        }
        if (stretch.isDone()) {
            mayHaveHole = !isSeen && stretch.from() == offset;
            offsets.removeFirst();
            stretch = null;
        }
    }

    boolean isOver() {
        return mayHaveHole || offsets.isEmpty();
    }

    boolean haveNoHole() {
        return !mayHaveHole && offsets.isEmpty();
    }

    void close() {
        end.cancel(false);
        if (stretch != null) {
            stretch.close();
        }
    }
}
