package dev.tidewater.core.worker.schedule;

import dev.tidewater.core.log.Lease;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.model.Clock;

/// Shares a thread between job code and the log, however slow the code is. The log moves only between duty cycles, and
/// a batch needs several of them within one [Lease].
///
/// So a cycle that has run out of time begins no more slices. The round goes on in the next cycles, with those who have
/// not had their turn in it. And since one call can outlast a lease, job code rests after a long cycle.
public final class Rota {
    /// For a slice, and for the beginnings of all the slices of a cycle.
    public static final long LONGEST_NS = 50_000_000;

    private static final long MS = 1_000_000;
    /// Ledgers, checkpoints and takeovers get one part in so many of a long cycle's time, whether or not output waits.
    private static final int UPKEEP_PARTS = 10;
    /// It has room for a heartbeat.
    private static final long LONGEST_UPKEEP_NS = 250 * MS;

    private final Clock clock;
    private final Log log;
    private long cycle;
    private long roundsFirstCycle;
    /// Whether this cycle has begun a slice, and when it began the first.
    private boolean hasBegun;

    private long begunNs;
    private boolean isOutOfTime;
    private boolean isResting;
    private long restsSinceNs;
    private long longCycleNs;

    public Rota(Clock clock, Log log) {
        this.clock = clock;
        this.log = log;
    }

    /// One kind of work of one cursor, which has a turn in each round.
    public final class Seat {
        private long servedCycle = -1;

        /// Whether a slice may begin now.
        public boolean take() {
            if (isResting || (servedCycle >= roundsFirstCycle && servedCycle < cycle)) {
                return false;
            }
            long nowNs = clock.nowNs();
            begunNs = hasBegun ? begunNs : nowNs;
            hasBegun = true;
            isOutOfTime = nowNs - begunNs >= LONGEST_NS;
            servedCycle = isOutOfTime ? servedCycle : cycle;
            return !isOutOfTime;
        }
    }

    public Seat newSeat() {
        return new Seat();
    }

    /// Whether the round takes more than this cycle. There is then more to do, though nobody may have got anywhere.
    public boolean isMidRound() {
        return !isResting && (isOutOfTime || roundsFirstCycle < cycle);
    }

    public boolean isResting() {
        return isResting;
    }

    public void endCycle() {
        long nowNs = clock.nowNs();
        cycle++;
        if (isResting) {
            isResting = needsRest(nowNs - restsSinceNs);
            return;
        }
        roundsFirstCycle = isOutOfTime ? roundsFirstCycle : cycle;
        longCycleNs = hasBegun ? nowNs - begunNs : 0;
        isResting = longCycleNs >= 2 * LONGEST_NS;
        restsSinceNs = nowNs;
        hasBegun = false;
        isOutOfTime = false;
    }

    /// It goes on while the log has yet to answer what was asked in its first half. A log that is away gets no more
    /// time than the job had.
    private boolean needsRest(long restedNs) {
        return restedNs < Math.min(longCycleNs / UPKEEP_PARTS, LONGEST_UPKEEP_NS)
                || (restedNs < Math.min(longCycleNs, Lease.TERM_MS * MS) && 2 * log.stalledMs() * MS >= restedNs);
    }
}
