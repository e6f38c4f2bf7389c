package dev.tidewater.core.coordinator.frontier;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.SourceOrder;
import dev.tidewater.core.model.SourceOrder.Mode;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Signer;
import java.util.HashMap;
import java.util.Map;

/// Has all of a source's lanes wait for each other once one has met a misplaced record, or lets those of a new job go
/// their own ways once none has. While they wait, their frontier says how far every lane's forwards are acknowledged.
final class SourceFrontier {
    /// A source is proven by so many events in their home lanes, and none elsewhere until so long after them.
    static final int PROVING_EVENTS = 16;

    static final long PROVING_MS = 3_000;

    /// A lane may have lost the record, or have yet to read it.
    private static final long REPEAT_MS = 1_000;

    final ExchangeFrontier frontier;

    private final Stage stage;
    private final Log log;
    private final Signer signer;
    private final Map<LaneId, Integer> events = new HashMap<>();
    private final Map<LaneId, Long> toldMs = new HashMap<>();

    /// What the lanes are to have.
    private Mode mode = Mode.UNPROVEN;

    private boolean isReported;
    private long latestStampMs;
    private long provenMs = Long.MAX_VALUE;

    SourceFrontier(Layout layout, Stage stage, ExchangeBoard board, Log log, Signer signer) {
        this.stage = stage;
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
    boolean isAwaited() {
        return isReported && mode != Mode.INDEPENDENT;
    }

    void onReport(WorkerMessage.Order report, long nowMs) {
        SourceOrder order = report.order();
        isReported = true;
        if (order.mode() == Mode.WAITING && mode != Mode.WAITING) {
            mode = Mode.WAITING;
            toldMs.clear();
            for (int index = 0; index < stage.lanes(); index++) {
                tell(new LaneId(stage.index(), index), nowMs);
            }
        } else if (order.mode() == Mode.INDEPENDENT && mode == Mode.UNPROVEN) {
            proceed(nowMs);
        } else if (order.mode() == Mode.UNPROVEN && mode == Mode.UNPROVEN) {
            count(report.lane(), order);
        } else if (order.mode() != mode) {
            tell(report.lane(), nowMs);
        }
    }

    private void count(LaneId lane, SourceOrder order) {
        events.merge(lane, order.events(), Math::max);
        latestStampMs = Math.max(latestStampMs, order.stampMs());
        if (provenMs == Long.MAX_VALUE
                && events.values().stream().mapToLong(Integer::longValue).sum() >= PROVING_EVENTS) {
            provenMs = latestStampMs + PROVING_MS;
        }
    }

    private void proceed(long nowMs) {
        mode = Mode.INDEPENDENT;
        events.keySet().stream().sorted().forEach(lane -> tell(lane, nowMs));
    }

    private void tell(LaneId lane, long nowMs) {
        Long lastMs = toldMs.get(lane);
        if (lastMs == null || nowMs - lastMs >= REPEAT_MS) {
            toldMs.put(lane, nowMs);
            Control control = mode == Mode.WAITING ? new Control.Await() : new Control.Proceed();
            control.appendTo(log.appender(stage.partition(lane.index())), signer, lane);
        }
    }

    /// Comes before each round of its frontier. A lane's order is reported no later than its frontier, so one that has
    /// passed a time has told of any misplaced record before it.
    void review(long nowMs) {
        if (mode == Mode.UNPROVEN && frontier.frontierMs() > provenMs) {
            proceed(nowMs);
        } else if (mode == Mode.UNPROVEN && provenMs != Long.MAX_VALUE) {
            frontier.onWant(provenMs, nowMs);
        }
    }
}
