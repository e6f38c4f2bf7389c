package dev.tidewater.core.model;

import dev.tidewater.core.log.LogRecord;
import org.jspecify.annotations.Nullable;

/// Where one lane of a resized job stops replaying the former layout's lane, and where its own output begins.
///
/// Before the splice, all lanes that share a former lane's keys read that lane's partition, and each passes over the
/// others' records. An added lane has negative offsets there, and then goes on at the start of its own partition.
/// In a job that was never resized, nothing is before the splice.
public final class Splice {
    /// What an added lane adds to the offsets of the former partition.
    public static final long SHIFT = -(1L << 60);

    private final LaneId lane;
    private final LaneId former;
    private final int formerLanes;
    private long end = Long.MIN_VALUE;
    private long firstMs = Long.MIN_VALUE;
    private boolean forwardsAll;

    public Splice(Layout layout, LaneId lane) {
        Resizing resizing = layout.resizingOf(layout.stage(lane.stage()));
        this.lane = lane;
        this.formerLanes = resizing == null ? layout.stage(lane.stage()).lanes() : resizing.formerLanes();
        this.former = new LaneId(lane.stage(), lane.index() % formerLanes);
        if (resizing != null) {
            firstMs = Long.MAX_VALUE;
            if (layout.stage(lane.stage()).kind() == Stage.Kind.SOURCE) {
                end = lane.equals(former) ? Long.MAX_VALUE : 0;
            }
            heed(resizing.takeover());
        }
    }

    /// No cursor is beyond the takeover before it is known, since the lane is paused there.
    public void heed(@Nullable Takeover takeover) {
        if (takeover != null && isSilent()) {
            firstMs = takeover.timeMs(lane.stage());
            end = end > 0 ? Math.min(end, takeover.endFor(lane)) : end;
        }
    }

    /// Takes in a loss in the source after which state was kept. It may have taken the former layout's copies, and
    /// what has come since is never before the splice.
    ///
    /// @param reusedFrom the first offset of the [#former] lane's partition that a new record may have
    public void heedLoss(long reusedFrom) {
        end = Math.min(end, reusedFrom);
        forwardsAll = true;
    }

    /// Whether the lane also sends the forwards of the times at which it is silent. Their homes drop any repeats.
    public boolean forwardsAll() {
        return forwardsAll;
    }

    /// The lane that had this one's keys.
    public LaneId former() {
        return former;
    }

    /// Whether the lane has yet to take over.
    public boolean isSilent() {
        return firstMs == Long.MAX_VALUE;
    }

    /// Whether it is for an earlier layout to send the forwards and the sinks' records of this time.
    public boolean isSilentAt(long timeMs) {
        return timeMs < firstMs;
    }

    public boolean isBefore(long offset) {
        return offset < end;
    }

    /// Whether the lane deals with a record before the splice whose key is not its own. That is so for what the former
    /// lane rejected or forwarded, if this lane has its number.
    public boolean keepsHouseFor(LogRecord record) {
        return lane.equals(former)
                && (record.key().length() <= 0 || (record.keyHash() & Integer.MAX_VALUE) % formerLanes != lane.index());
    }

    /// The lane in whose partition a record lies.
    public LaneId laneAt(long offset) {
        return offset < 0 ? former : lane;
    }

    /// The offset that a record has in that partition.
    public static long inPartition(long offset) {
        return offset < 0 ? offset - SHIFT : offset;
    }
}
