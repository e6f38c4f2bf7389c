package dev.tidewater.core.log;

import dev.tidewater.core.base.Clock;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/// A wall time that no single clock can move. This machine, each broker and the other nodes have a vote each. The time
/// is the log's while that is close to the median, and otherwise the median itself.
///
/// This machine may also run a broker, and then has two votes. Those alone do not take the time off a course that the
/// other nodes still keep. It may run the other nodes too, so the nodes alone do not take the time off a course that a
/// broker still keeps.
public final class AgreedClock implements Clock {
    /// Clocks that differ by more contradict each other. Results depend on it, so only new rules may change it.
    public static final long TOLERANCE_MS = 5_000;

    /// The time as other nodes have last told it. It runs on by the monotonic clock, so that a step of this machine's
    /// wall clock does not get a second vote. A process's threads may share it.
    public static final class Peers {
        private volatile @Nullable Long startMs;

        public void onTold(long wallMs, long nowMs) {
            startMs = wallMs - nowMs;
        }
    }

    private final Clock own;
    private final Log log;
    private final Peers peers;
    /// The time less the monotonic clock, when it last agreed with the peers'.
    private long courseMs = Long.MIN_VALUE / 2;

    public AgreedClock(Clock own, Log log, Peers peers) {
        this.own = own;
        this.log = log;
        this.peers = peers;
    }

    @Override
    public long nowNs() {
        return own.nowNs();
    }

    @Override
    public long wallMs() {
        long votedMs = votedMs();
        Long startMs = peers.startMs;
        if (startMs == null) {
            return votedMs;
        }
        long nowMs = own.nowMs();
        long onCourseMs = courseMs + nowMs;
        if (!agree(votedMs, onCourseMs) && brokersAt(votedMs) == 0 && brokersAt(onCourseMs) > 0) {
            long logMs = own.wallMs() + log.clockOffsetMs();
            return agree(logMs, onCourseMs) ? logMs : onCourseMs;
        }
        long peersMs = startMs + nowMs;
        if (agree(votedMs, peersMs)) {
            courseMs = startMs;
            return votedMs;
        }
        return agree(courseMs, startMs) && mayBeOneMachines(votedMs) ? peersMs : votedMs;
    }

    /// Whether the peers are outvoted by what may be a single machine.
    public boolean isContested() {
        long votedMs = votedMs();
        return !agree(votedMs, peersMs(votedMs)) && mayBeOneMachines(votedMs);
    }

    /// The peers' time, or `otherwiseMs` if they have told none.
    public long peersMs(long otherwiseMs) {
        Long startMs = peers.startMs;
        return startMs == null ? otherwiseMs : startMs + own.nowMs();
    }

    /// Whether too few brokers show a time to rule out that it comes from one machine.
    public boolean mayBeOneMachines(long timeMs) {
        return brokersAt(timeMs) < 2;
    }

    public long brokersAt(long timeMs) {
        return brokersMs().filter(brokerMs -> agree(brokerMs, timeMs)).count();
    }

    /// What the clocks that are not outvoted show, any of which may be the right one. Nodes count only where a single
    /// broker would decide.
    public LongSummaryStatistics spanMs() {
        long presentMs = wallMs();
        LongStream othersMs = mayBeOneMachines(presentMs)
                ? LongStream.of(presentMs, own.wallMs(), peersMs(presentMs))
                : LongStream.of(presentMs);
        return LongStream.concat(othersMs, brokersMs())
                .filter(timeMs -> agree(timeMs, presentMs))
                .summaryStatistics();
    }

    private long votedMs() {
        long ownMs = own.wallMs();
        long logMs = ownMs + log.clockOffsetMs();
        long peersMs = peersMs(ownMs);
        if (agree(logMs, ownMs) && agree(logMs, peersMs)) {
            return logMs;
        }
        long medianMs = median(LongStream.concat(
                peers.startMs == null ? LongStream.of(ownMs) : LongStream.of(ownMs, peersMs), brokersMs()));
        return agree(logMs, medianMs) ? logMs : medianMs;
    }

    /// The times of the brokers that it has heard lately.
    public LongStream brokersMs() {
        long ownMs = own.wallMs();
        return log.clockOffsetsMs().values().stream().mapToLong(offsetMs -> ownMs + offsetMs);
    }

    public static boolean agree(long oneMs, long otherMs) {
        return Math.abs(oneMs - otherMs) <= TOLERANCE_MS;
    }

    /// A tie goes to the earlier time, which can still be made up for.
    public static long median(LongStream timesMs) {
        long[] sorted = timesMs.sorted().toArray();
        return sorted[(sorted.length - 1) / 2];
    }
}
