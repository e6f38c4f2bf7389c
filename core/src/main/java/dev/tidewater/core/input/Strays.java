package dev.tidewater.core.input;

import dev.tidewater.api.Partitioning;
import dev.tidewater.core.bin.BinRunner;
import dev.tidewater.core.model.Arrivals;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Resizing;
import dev.tidewater.core.model.Splice;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.internal.graph.Rules;
import org.jspecify.annotations.Nullable;

/// What a lane's versions say about misplaced records, and when it last met one.
public final class Strays {
    private final LaneId lane;
    private final Stage stage;
    private final BinRunner runner;
    private final boolean arePossible;
    private final Splice splice;
    private final @Nullable Resizing resizing;

    private long placedMs;
    private long forwardedMs;
    private long rejectedMs;

    Strays(Layout layout, LaneId lane, BinRunner runner, Splice splice) {
        this.splice = splice;
        this.resizing = layout.resizingOf(layout.stage(lane.stage()));
        this.lane = lane;
        this.stage = layout.stage(lane.stage());
        this.runner = runner;
        this.arePossible = layout.mayHaveStrays(stage);
    }

    /// See [Layout#mayHaveStrays].
    public boolean arePossible() {
        return arePossible;
    }

    /// Whether the source has [Partitioning#ANY] at some time in a span, which includes its ends.
    public boolean areAwaitedWithin(long offset, long fromMs, long toMs) {
        return has(Partitioning.ANY, offset, fromMs, toMs);
    }

    /// Whether the source has [Partitioning#JAVA] at a time.
    public boolean areRejectedAt(long offset, long timeMs) {
        return has(Partitioning.JAVA, offset, timeMs, timeMs);
    }

    /// A record before the splice is judged as the former layout judged it. With one lane, that waited for nobody.
    /// A source with more lanes than partitions takes any partitioner, whatever it declares.
    private boolean has(Partitioning partitioning, long offset, long fromMs, long toMs) {
        int lanes = resizing != null && splice.isBefore(offset) ? resizing.formerLanes() : stage.lanes();
        if (lanes > stage.partitions()) {
            return partitioning == Partitioning.ANY;
        }
        return (arePossible && lanes == 1)
                ? partitioning == Partitioning.JAVA
                : runner.declaresWithin(partitioning, fromMs, toMs);
    }

    /// Whether the lane has relied on [Partitioning#JAVA] and not waited for a copy, which therefore cannot
    /// count at its own time. Such a copy is made if lanes hear of an upgrade at different times, or if its
    /// lane's splice came before this one's. What the lane's former partition forwards was in its right place,
    /// and is never behind.
    boolean isUnawaited(Origin copy, long offset, long timeMs) {
        return areRejectedAt(offset, timeMs)
                || (resizing != null
                        && copy.timeMs() <= timeMs
                        && !copy.lane().equals(splice.laneAt(Splice.SHIFT))
                        && areRejectedAt(Splice.SHIFT, copy.timeMs()));
    }

    /// Whether a record other than a control record is misplaced, or the copy of one that was, from the fourth rules
    /// on.
    boolean areShownBy(InputRecord record, long stampMs) {
        if (!arePossible || record.key().length() <= 0) {
            return false;
        }
        return record.isAtHome
                ? record.origin != null && record.origin.timeMs() != 0
                : runner.rulesAt(stampMs) >= Rules.FOURTH;
    }

    /// Whether a lane with this time has a gate, if it waits.
    boolean mayWaitInLogAt(long timeMs) {
        return runner.rulesAt(timeMs) >= Rules.SEVENTH;
    }

    /// Whether a step of time leaves the rules under which their copies had no time of their own.
    public boolean beginToBeDated(long fromMs, long toMs) {
        return arePossible && runner.rulesAt(fromMs) < Rules.FOURTH && runner.rulesAt(toMs) >= Rules.FOURTH;
    }

    public void onPlaced(long stampMs) {
        placedMs = Math.max(placedMs, stampMs);
    }

    void onForwarded(long stampMs) {
        forwardedMs = Math.max(forwardedMs, stampMs);
    }

    /// Takes note of a misplaced record's rejection, and returns the reason.
    String reject(LaneId found, long offset, LaneId home, long stampMs) {
        rejectedMs = Math.max(rejectedMs, stampMs);
        return "the record is misplaced: it is at offset " + offset + " of " + stage.partition(found.index())
                + ", but Java's partitioner, which the job declares, puts its key in partition " + home.index();
    }

    public Arrivals arrivals() {
        return new Arrivals(lane.stage(), placedMs, forwardedMs, rejectedMs);
    }
}
