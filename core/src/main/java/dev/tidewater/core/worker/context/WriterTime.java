package dev.tidewater.core.worker.context;

import dev.tidewater.core.log.AgreedClock;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.message.CoordinatorMessage;
import dev.tidewater.core.message.Link;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.Clock;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/// A writer's [AgreedClock], and what passes between the writer and the leader about the time.
public final class WriterTime {
    private static final long READING_INTERVAL_MS = 1_000;

    private final Writer writer;
    private final Clock own;
    private final AgreedClock.Peers leader = new AgreedClock.Peers();
    private final AgreedClock agreed;
    private final List<WorkerMessage.Doubt> doubts = new ArrayList<>();
    private long sentMs = Long.MIN_VALUE / 2;

    public WriterTime(Writer writer, Clock own, Log log) {
        this.writer = writer;
        this.own = own;
        this.agreed = new AgreedClock(own, log, leader);
    }

    long presentMs() {
        return agreed.wallMs();
    }

    /// The time that a writer may confirm. It is not the present if the leader has told of an earlier one.
    public long vouchedMs() {
        long presentMs = presentMs();
        long leadersMs = agreed.peersMs(presentMs);
        return AgreedClock.agree(presentMs, leadersMs) ? presentMs : Math.min(presentMs, leadersMs);
    }

    public void heed(CoordinatorMessage.AgreedTime time) {
        leader.onTold(time.wallMs(), own.nowMs());
    }

    public void askForRuling(LaneId lane, long beforeOffset) {
        doubts.add(new WorkerMessage.Doubt(lane, beforeOffset));
    }

    /// Sends a reading if one is due. Standbys get it too, so that a new leader can outvote a broker from the start.
    ///
    /// @param isUnderstood whether the job's format has readings
    public void report(Link link, long nowMs, BooleanSupplier isUnderstood) {
        if (!doubts.isEmpty() || nowMs - sentMs >= READING_INTERVAL_MS) {
            if (isUnderstood.getAsBoolean()) {
                link.sendToAll(new WorkerMessage.ClockReading(writer, own.wallMs(), List.copyOf(doubts)));
            }
            doubts.clear();
            sentMs = nowMs;
        }
    }
}
