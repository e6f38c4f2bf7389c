package dev.tidewater.core.coordinator.frontier;

import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Signer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/// The frontier of a source whose lanes wait: how far every lane's forwards are acknowledged. It has work only while
/// writers report such lanes.
final class SourceFrontier {
    /// A lane may have lost the record, or have yet to read it.
    private static final long REPEAT_MS = 1_000;

    /// A lane is late if it has not reached a time so long after that was due.
    private static final long LATE_MS = 100;

    final ExchangeFrontier frontier;
    final PartitioningAdvice advice;

    private final Stage stage;
    private final Log log;
    private final Signer signer;

    /// The lanes that last reported going their own ways under the fourth rules.
    private final SortedSet<LaneId> independent = new TreeSet<>();

    private final Map<LaneId, Long> toldMs = new HashMap<>();
    private long awaitedMs = Member.NEVER;

    private List<LaneId> late = List.of();
    private long judgedMs = Member.NEVER;
    /// What all lanes should have passed when they are next judged.
    private long dueMs = Long.MIN_VALUE;

    SourceFrontier(Layout layout, Stage stage, ExchangeBoard board, Log log, Signer signer) {
        this.stage = stage;
        this.advice = new PartitioningAdvice(layout, stage.index());
        this.log = log;
        this.signer = signer;
        this.frontier = new ExchangeFrontier(
                layout,
                stage,
                board,
                log,
                signer,
                lane -> new Ticker(lane, log.appender(stage.partition(lane.index())), signer));
    }

    /// Whether its frontier has anything to do.
    boolean isAwaited(long nowMs) {
        return nowMs - awaitedMs <= ExchangeFrontier.WANT_MS;
    }

    /// The lanes whose forwards keep bins waiting. Bins want only their next event's time, so a lane that moves
    /// steadily but far behind shows only beside the others.
    List<LaneId> lateLanes(long nowMs, long wallMs) {
        if (nowMs - judgedMs >= LATE_MS) {
            judgedMs = nowMs;
            long wantedMs = frontier.dueMs(wallMs);
            boolean isWanted = wantedMs >= frontier.frontierMs();
            late = isWanted ? frontier.lanesNotPast(dueMs) : List.of();
            dueMs = isWanted ? Math.max(wantedMs, frontier.highestMs() - LATE_MS) : Long.MIN_VALUE;
        }
        return late;
    }

    void onReport(WorkerMessage.Order report, long nowMs) {
        if (report.order().waits()) {
            awaitedMs = nowMs;
            independent.remove(report.lane());
            independent.forEach(lane -> tellToWait(lane, nowMs));
            independent.clear();
        } else {
            independent.add(report.lane());
        }
    }

    /// A job has the fourth rules until its last node is upgraded. Under those, only a lane that waits reports its
    /// forwards, so one that does not would hold up the others.
    private void tellToWait(LaneId lane, long nowMs) {
        if (nowMs - toldMs.getOrDefault(lane, Member.NEVER) >= REPEAT_MS) {
            toldMs.put(lane, nowMs);
            new Control.Await().appendTo(log.appender(stage.partition(lane.index())), signer, lane);
        }
    }
}
