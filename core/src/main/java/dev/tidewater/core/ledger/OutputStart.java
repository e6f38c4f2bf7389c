package dev.tidewater.core.ledger;

import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.resize.Takeover;

/// Where a lane's own output begins in a sink. A record with a lower offset or an earlier logical time is from before a
/// restore or a resize, and has an ordinal of another series.
public record OutputStart(long offset, long timeMs) {
    /// A restored job goes by offsets, since it rejects its first keyless records at a time that its predecessor has
    /// had too. Times are all that is left once the sink may have gone back to before that offset.
    ///
    /// @param sink its place among the lane's
    public static OutputStart of(Layout layout, LaneId lane, LaneLedger ledger, int sink) {
        long inherited = layout.spec()
                .startOffset(layout.stage(lane.stage()).sinks(lane.index()).get(sink));
        long offset = ledger.rewinds().rollbacks().stream()
                .mapToLong(rollback -> rollback.doubted().get(sink).from())
                .reduce(inherited, Math::min);
        Takeover takeover = ledger.takeover();
        if (takeover != null) {
            return new OutputStart(offset, takeover.timeMs(lane.stage()));
        }
        return new OutputStart(offset, offset < inherited ? layout.spec().startMs() + 1 : 0);
    }

    public boolean includes(long recordOffset, long recordMs) {
        return recordOffset >= offset && recordMs >= timeMs;
    }
}
