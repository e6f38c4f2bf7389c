package dev.tidewater.core.ledger;

import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Resizing;
import dev.tidewater.core.model.Takeover;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.internal.graph.Rules;
import java.util.List;

/// Tells a lane's own output in a sink from that of other jobs and layouts, whose ordinals are of other series.
///
/// @param incarnation what the headers of its own records name. Only if that is 0 does it go by the `offset` and the
///     logical `timeMs` at which they begin.
public record OutputStart(int incarnation, long offset, long timeMs) {
    /// What a layout's output names. It is 0 for a job's first, and for one that began before the sixth rules, since
    /// some of its output may have been sent by nodes that name none.
    public static int incarnationOf(JobSpec spec) {
        Resizing resizing = spec.resizing();
        int rules = JobVersion.newestOf(resizing == null ? List.of() : resizing.upgrades())
                .rulesIn(spec);
        return rules >= Rules.SIXTH && spec.incarnation() > 1 ? spec.incarnation() : 0;
    }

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
        if (takeover != null || ledger.awaitsTakeover()) {
            return new OutputStart(
                    incarnationOf(layout.spec()),
                    offset,
                    takeover == null ? Long.MAX_VALUE : takeover.timeMs(lane.stage()));
        }
        return new OutputStart(
                incarnationOf(layout.spec()),
                offset,
                offset < inherited ? layout.spec().startMs() + 1 : 0);
    }

    /// Whether a record is from a later layout, which can only be one that has been undone.
    public boolean undoes(OutputPosition at) {
        return at.incarnation() > incarnation;
    }

    public boolean includes(long recordOffset, OutputPosition at) {
        return at.incarnation() == incarnation
                && (incarnation != 0 || (recordOffset >= offset && at.timeMs() >= timeMs));
    }
}
