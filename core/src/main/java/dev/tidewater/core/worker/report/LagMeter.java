package dev.tidewater.core.worker.report;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.SourceOrder;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.worker.cursor.Cursor;
import dev.tidewater.core.worker.lane.LaneWorker;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/// Measures how late a writer's work is, and whether that is its own doing. In an exchange, or a source that waits,
/// work is also late while other writers hold back the frontier, and taking bins from this one would not help.
final class LagMeter {
    /// See [dev.tidewater.core.message.WorkerMessage.Load].
    record Lags(long ownMs, Map<Integer, Long> stagesMs) {}

    private record Lag(long ownMs, long wholeMs) {}

    /// A time this long ago was reckoned from that of a table's first rows, which is in 1970.
    private static final long UNDATED_MS = Duration.ofDays(50 * 365).toMillis();

    /// The time of each exchange lane's first waiting work, at the last report.
    private final Map<LaneId, Long> reportedDueMs = new HashMap<>();

    /// @param withheldMs see [dev.tidewater.core.log.Log#withheldMs]
    Lags measure(List<LaneWorker> lanes, Map<Partition, Long> withheldMs, long presentMs, long sinceReportMs) {
        long ownMs = 0;
        Map<Integer, Long> stagesMs = new TreeMap<>();
        for (LaneWorker lane : lanes) {
            Cursor slowest = LoadMeter.slowest(lane);
            Lag lag = slowest == null ? own(lane.bridgeLagMs()) : lagOf(lane, slowest, presentMs);
            long unseenMs = slowest == null ? 0 : unseenMs(lane, sinceReportMs);
            ownMs = Math.max(ownMs, Math.max(lag.ownMs(), unseenMs));
            stagesMs.merge(lane.id.stage(), Math.max(lag.wholeMs(), unseenMs), Math::max);
            stagesMs.merge(lane.id.stage(), stuckMs(lane, presentMs), Math::max);
            withheldMs.forEach((partition, heldMs) -> {
                if (partition.topic().equals(lane.stage.topic())) {
                    stagesMs.merge(lane.id.stage(), heldMs, Math::max);
                }
            });
        }
        return new Lags(ownMs, stagesMs);
    }

    /// For how long an own bin has stood at an input that hangs.
    private static long stuckMs(LaneWorker lane, long presentMs) {
        return lane.cursors.all().stream()
                .filter(cursor -> cursor.isStuck() && !cursor.sending().isEmpty())
                .mapToLong(cursor -> sinceMs(cursor, Math.min(cursor.timeMs(), cursor.nextDueMs()), presentMs))
                .reduce(0, Math::max);
    }

    /// A thread that has missed a report has not looked at its lanes' ends for as long, and may only seem to be there.
    private static long unseenMs(LaneWorker lane, long sinceReportMs) {
        boolean isHeldUp = sinceReportMs >= 2 * LoadMeter.REPORT_MS && lane.stage.kind() != Stage.Kind.BRIDGE;
        return isHeldUp ? sinceReportMs - LoadMeter.REPORT_MS : 0;
    }

    private Lag lagOf(LaneWorker lane, Cursor cursor, long presentMs) {
        boolean hasTime = cursor.timeMs() > SourceOrder.FIRST_MS;
        long oldMs = sinceMs(cursor, cursor.timeMs(), presentMs);
        boolean isExchange = lane.stage.kind() == Stage.Kind.EXCHANGE;
        if (!isExchange && !cursor.order().waits()) {
            // A lane that sorts stays behind the present by its bridge's lateness, however fast this writer is.
            long behindMs = cursor.order().keepsEvents() ? Math.min(cursor.behindMs(), oldMs) : oldMs;
            return own(hasTime && !cursor.isAtEnd() ? behindMs : lane.bridgeLagMs());
        }
        long unreadMs = hasTime ? Math.min(cursor.behindMs(), oldMs) : 0;
        // The records that it has read and not applied lie among its timers, or at its gate.
        long dueMs = cursor.awaitedMs();
        long wholeMs = Math.max(unreadMs, sinceMs(cursor, dueMs, presentMs));
        // Like a source, an exchange is given time to work off a crowd of one millisecond, such as a closing.
        boolean isInCrowd = isExchange
                && Objects.equals(reportedDueMs.put(lane.id, dueMs), dueMs)
                && dueMs < cursor.timeMs()
                && wholeMs < Cursor.CROWD_WAIT_MS;
        return new Lag(unreadMs > WorkerMessage.Load.LAGGING_MS && !isInCrowd ? wholeMs : 0, wholeMs);
    }

    /// How long ago one of a cursor's times was. A table's first rows have no date, and wait for as long as it has run.
    /// So does what follows from them, such as their timers.
    private static long sinceMs(Cursor cursor, long timeMs, long presentMs) {
        long agoMs = Math.max(0, presentMs - timeMs);
        return SourceOrder.isDate(timeMs) && agoMs < UNDATED_MS ? agoMs : cursor.ageMs();
    }

    private static Lag own(long lagMs) {
        return new Lag(lagMs, lagMs);
    }
}
