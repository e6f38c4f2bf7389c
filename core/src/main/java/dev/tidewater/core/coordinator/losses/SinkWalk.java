package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Stretch;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// One pass over a sink's partition, in stretches that halve what is unread. So a hole that takes an nth of the
/// partition is met within about 2n stretches, however long the whole pass takes.
final class SinkWalk {
    private static final int STRETCH_OFFSETS = 2_048;
    private static final int MOST_SKIPS_AT_ONCE = 4_096;

    final Partition sink;
    private final Log log;
    private final CompletableFuture<Long> end;
    private final @Nullable CompactedHoles compacted;
    private long from;
    private long stretchTo;
    private long step;
    private boolean hasFailed;
    private @Nullable Stretch stretch;

    /// @param compacted null if the sink is never compacted, so that the log itself notes its holes
    SinkWalk(Log log, Partition sink, long from, @Nullable CompactedHoles compacted) {
        this.from = from;
        this.compacted = compacted;
        this.log = log;
        this.sink = sink;
        this.end = log.endOffset(sink);
    }

    /// Where the partition ended as the pass began, or null while that is not known.
    @Nullable
    Long end() {
        return end.isDone() && !end.isCompletedExceptionally() ? end.resultNow() : null;
    }

    boolean isReading() {
        return stretch != null;
    }

    boolean isOver() {
        return hasFailed || end.isCompletedExceptionally() || isComplete();
    }

    boolean isComplete() {
        return !hasFailed && end() != null && stretch == null && step >= steps();
    }

    /// A power of two, or 0.
    private long steps() {
        long stretches = Math.ceilDiv(end.resultNow() - from, STRETCH_OFFSETS);
        return stretches <= 0 ? 0 : Long.highestOneBit(2 * stretches - 1);
    }

    /// Begins the next stretch, unless one is under way. Only a reader of committed records takes it for a hole if
    /// its very first offsets are missing.
    void open(Predicate<Offsets> isSkipped) {
        for (int i = 0; i < MOST_SKIPS_AT_ONCE && stretch == null && end.isDone() && !isOver(); i++) {
            long index = Long.reverse(step++) >>> (Long.SIZE - Long.numberOfTrailingZeros(steps()));
            long first = from + index * STRETCH_OFFSETS;
            Offsets next = new Offsets(first, Math.min(first + STRETCH_OFFSETS, end.resultNow()));
            if (next.count() > 0 && (step == 1 || !isSkipped.test(next))) {
                stretch = new Stretch(log, sink, next, Log.Isolation.COMMITTED);
                stretchTo = next.to();
                if (compacted != null) {
                    compacted.beginStretch(first);
                }
            }
        }
    }

    /// The first stretch finds out how much has been trimmed, and the pass then begins again from there.
    void read() {
        if (stretch == null) {
            return;
        }
        boolean isDone = false;
        try {
            isDone = readOn(stretch);
        } catch (LogGapException _) {
            hasFailed = true; // The partition's watch reports that.
        }
        if (step == 1 && stretch.from() > from) {
            from = stretch.from();
            step = 0;
            close();
        } else if (hasFailed || isDone) {
            close();
        }
    }

    /// Returns whether it is through with the stretch.
    private boolean readOn(Stretch open) {
        if (compacted == null) {
            open.read(STRETCH_OFFSETS, _ -> {});
            return open.isDone();
        }
        if (!open.isDone()) {
            open.read(STRETCH_OFFSETS, compacted::note);
            if (open.isDone()) {
                compacted.endStretch(stretchTo, open.compactedTo());
            }
        }
        return open.isDone() && compacted.judge();
    }

    void close() {
        if (compacted != null) {
            compacted.close();
        }
        if (stretch != null) {
            stretch.close();
            stretch = null;
        }
    }
}
