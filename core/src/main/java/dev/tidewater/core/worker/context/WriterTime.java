package dev.tidewater.core.worker.context;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.log.AgreedClock;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.message.CoordinatorMessage;
import dev.tidewater.core.message.Link;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Writer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A writer's [AgreedClock], and what passes between the writer and the leader about the time.
public final class WriterTime {
    private static final long READING_INTERVAL_MS = 1_000;

    /// Bridges and stamps in doubt wait for the first answer.
    private static final long FIRST_READINGS_INTERVAL_MS = 100;

    private static final long COMPARING_INTERVAL_MS = 10;

    /// A log may show only the clock of the broker that has answered last.
    private static final long SLOW_BROKER_MEMORY_MS = 10_000;

    private final Writer writer;
    private final Clock own;
    private final AgreedClock.Peers leader = new AgreedClock.Peers();
    private final AgreedClock agreed;
    private final List<WorkerMessage.Doubt> doubts = new ArrayList<>();
    private CoordinatorMessage.@Nullable AgreedTime told;
    private boolean hasDoubted;
    private boolean hasSeenStepBack;
    private long brokersComparedMs = Long.MIN_VALUE / 2;
    private long slowBrokerSeenMs = Long.MIN_VALUE / 2;
    private long sentMs = Long.MIN_VALUE / 2;

    public WriterTime(Writer writer, Clock own, Log log) {
        this.writer = writer;
        this.own = own;
        this.agreed = new AgreedClock(own, log, leader);
    }

    long presentMs() {
        return agreed.wallMs();
    }

    /// Whether the present may date records for good. This machine may run a broker too, so that takes the leader's
    /// word or a second broker's.
    public boolean isKnown() {
        long presentMs = presentMs();
        return AgreedClock.agree(presentMs, agreed.peersMs(0)) || !agreed.mayBeOneMachines(presentMs);
    }

    /// The time that a writer may confirm, or 0 if there is none yet. It is not the present if the leader has told of
    /// an earlier one.
    public long vouchedMs() {
        long presentMs = presentMs();
        long leadersMs = agreed.peersMs(told != null || isKnown() ? presentMs : 0);
        return AgreedClock.agree(presentMs, leadersMs) ? presentMs : Math.min(presentMs, leadersMs);
    }

    /// Whether this machine's clock and the leader's bear the present out, and a broker's was lately behind it.
    public boolean outvotesSlowBroker() {
        long nowMs = own.nowMs();
        if (nowMs - brokersComparedMs >= COMPARING_INTERVAL_MS) {
            brokersComparedMs = nowMs;
            long leastMs = presentMs() - AgreedClock.TOLERANCE_MS;
            if (agreed.brokersMs().anyMatch(brokerMs -> brokerMs < leastMs)) {
                slowBrokerSeenMs = nowMs;
            }
        }
        return nowMs - slowBrokerSeenMs < SLOW_BROKER_MEMORY_MS
                && AgreedClock.agree(presentMs(), agreed.peersMs(0))
                && AgreedClock.agree(presentMs(), own.wallMs());
    }

    public void heed(CoordinatorMessage.AgreedTime time) {
        told = time;
        leader.onTold(time.wallMs(), own.nowMs());
    }

    public CoordinatorMessage.@Nullable MendedClock mendedClock() {
        return told == null ? null : told.mended();
    }

    /// A lane holds nothing that settles one of its stamps.
    ///
    /// @param hasStepBack whether its stamps show that a broker's clock has been set back. A leader that has just
    ///     started may need to hear that before it tells the time.
    public void onDoubt(boolean hasStepBack) {
        hasDoubted = true;
        hasSeenStepBack |= hasStepBack;
    }

    public boolean hasDoubted() {
        return hasDoubted;
    }

    public void askForRuling(LaneId lane, long beforeOffset) {
        doubts.add(new WorkerMessage.Doubt(lane, beforeOffset));
    }

    /// Sends a reading if one is due. Standbys get it too, so that a new leader can outvote a broker from the start.
    /// Only a writer with a lane has a vote.
    public void report(Link link, long nowMs, boolean hasLane) {
        long intervalMs = told == null ? FIRST_READINGS_INTERVAL_MS : READING_INTERVAL_MS;
        if (!doubts.isEmpty() || nowMs - sentMs >= intervalMs) {
            if (hasLane) {
                link.sendToAll(new WorkerMessage.ClockReading(
                        writer, own.wallMs(), agreed.peersMs(0), hasSeenStepBack, List.copyOf(doubts)));
            }
            doubts.clear();
            hasSeenStepBack = false;
            sentMs = nowMs;
        }
    }
}
