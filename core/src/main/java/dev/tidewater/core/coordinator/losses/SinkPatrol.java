package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.coordinator.runtime.Every;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Stretch;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.model.Layout;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// Reads the sinks over and over at a slow pace, so that the leader's log meets the holes in them. It leaves out
/// the compacted ones, in which a hole proves nothing.
///
/// The partitions take turns, and each is read in stretches that halve what is unread. So a hole that takes an nth of
/// a partition is met within about 2n turns, however long a whole pass takes.
final class SinkPatrol {
    private static final int STRETCH_OFFSETS = 2_048;
    private static final long TURN_MS = 500;
    private static final long LEAST_PASS_MS = 60_000;

    private final Log log;
    private final Layout layout;
    private final Logbook logbook;
    private final Every turns = new Every(TURN_MS);
    private final Every passes = new Every(LEAST_PASS_MS);
    private final Deque<Walk> walks = new ArrayDeque<>();
    private @Nullable Walk current;

    SinkPatrol(Log log, Layout layout, Logbook logbook) {
        this.logbook = logbook;
        this.log = log;
        this.layout = layout;
    }

    /// A partition that does not answer keeps its stretch for its next turn, and so holds up no other.
    void advance(long nowMs) {
        if (turns.isDue(nowMs)) {
            if (passes.isDue(nowMs)) {
                beginPasses();
            }
            walks.removeIf(Walk::isOver);
            current = walks.poll();
            if (current != null) {
                walks.add(current);
                current.open();
            }
        }
        if (current != null) {
            current.read();
        }
    }

    private void beginPasses() {
        Set<Partition> busy = walks.stream().map(walk -> walk.sink).collect(Collectors.toSet());
        layout.lanes().stream()
                .flatMap(lane -> layout.stage(lane.stage()).sinks(lane.index()).stream())
                .distinct()
                .filter(sink -> !busy.contains(sink) && !layout.graph().wiring().compacts(sink.topic()))
                .forEach(sink -> walks.add(new Walk(sink)));
    }

    /// Ends the passes under way, whose offsets a loss may have outdated.
    void abandon() {
        walks.forEach(Walk::close);
        walks.clear();
    }

    /// One pass over a partition. Its first stretch finds out how much has been trimmed.
    private final class Walk {
        final Partition sink;
        private final CompletableFuture<Long> end;
        /// The offsets of accepted losses. It reads those first, to learn where their holes end.
        private final Deque<Long> accepted = new ArrayDeque<>();

        private long from;
        private long step;
        private boolean hasFailed;
        private @Nullable Stretch stretch;

        Walk(Partition sink) {
            this.sink = sink;
            this.end = log.endOffset(sink);
            this.from = layout.spec().startOffset(sink);
            logbook.givenUp().stream()
                    .filter(lost -> lost.partition().equals(sink))
                    .forEach(lost -> accepted.add(lost.landmark().offset()));
        }

        boolean isOver() {
            return hasFailed || end.isCompletedExceptionally() || (end.isDone() && stretch == null && step >= steps());
        }

        /// A power of two, or 0.
        private long steps() {
            long stretches = Math.ceilDiv(end.resultNow() - from, STRETCH_OFFSETS);
            return stretches <= 0 ? 0 : Long.highestOneBit(2 * stretches - 1);
        }

        /// Only a reader of committed records takes it for a hole if its very first offsets are missing.
        void open() {
            while (stretch == null && end.isDone() && !isOver()) {
                long first = accepted.isEmpty() ? nextStep() : accepted.remove();
                if (first < end.resultNow()) {
                    stretch = new Stretch(
                            log,
                            sink,
                            new Offsets(first, Math.min(first + STRETCH_OFFSETS, end.resultNow())),
                            Log.Isolation.COMMITTED);
                }
            }
        }

        private long nextStep() {
            long index = Long.reverse(step++) >>> (Long.SIZE - Long.numberOfTrailingZeros(steps()));
            return from + index * STRETCH_OFFSETS;
        }

        void read() {
            if (stretch == null) {
                return;
            }
            try {
                stretch.read(STRETCH_OFFSETS, _ -> {});
                if (step == 1) {
                    from = stretch.from();
                }
            } catch (LogGapException _) {
                hasFailed = true; // The partition's watch reports that.
            }
            if (hasFailed || stretch.isDone()) {
                close();
            }
        }

        void close() {
            if (stretch != null) {
                stretch.close();
                stretch = null;
            }
        }
    }
}
