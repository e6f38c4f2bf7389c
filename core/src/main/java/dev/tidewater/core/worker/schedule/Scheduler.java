package dev.tidewater.core.worker.schedule;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.log.Lease;
import java.util.Arrays;
import java.util.function.LongSupplier;

/// Decides what a writer's thread works on. See `journal/named-shares.md`.
///
/// In each duty cycle the lanes submit tasks, and a *round* serves the [Share]s in their order. A share that has work
/// gets at least a tenth of the thread's busy time, whatever those before it want.
///
/// The log moves only between cycles, and a batch needs several of them within one [Lease]. So a round that runs out of
/// time goes on in the next cycle, with the next share. And since one call can outlast a lease, job code rests after a
/// long cycle.
public final class Scheduler {
    /// Standbys get no more than their least part while the thread is busier than this. Its sockets, the compiler and
    /// the state's files need the rest of the core, unless the machine has another for them.
    public static final double BUSIEST = 2 / 3.0;

    private static final long MS = 1_000_000;
    /// For a turn, and for the beginnings of all the turns of a cycle.
    static final long LONGEST_NS = 50 * MS;
    /// In a surge, a turn ends after one to two times this. The reports, the handoffs that they lead to and a later
    /// stage's records each pass through several cycles. See `journal/early-reports.md`.
    private static final long SURGE_TURN_NS = 4 * MS;
    /// A turn within a slice has so many items.
    private static final int SHORT_TURN_ITEMS = 64;
    /// So many rounds give a lane about as much output as one batch takes.
    static final int BACKLOG_ROUNDS = 24;
    /// Each share's least part is one in so many. So is the part of a long cycle's time for which job code then rests.
    private static final int PARTS = 10;
    /// It has room for a heartbeat.
    private static final long LONGEST_REST_NS = 250 * MS;

    /// Work that can be done a few items at a time.
    public interface Task {
        /// Returns whether it got anywhere.
        boolean run(int items);
    }

    /// The time of the turns in which a share got anywhere, and their items.
    public record Use(long ns, long items) {}

    /// What the input is like for which the thread sends output.
    public enum Mode {
        /// Somebody may be waiting for an event's output. It passes through several cycles, so the other shares get
        /// only a short slice of each.
        FRESH,
        /// There are no events to shield, so each task gets a full turn.
        EVEN,
        /// All of it is old, so cost is what counts. Turns are long, so that a lane's state stays in the processor's
        /// cache. A cycle has many rounds, since cold cells can cut turns short.
        BACKLOG
    }

    private final Clock clock;
    private final LongSupplier logStalledMs;
    private final int fullTurnItems;
    private final int backlogTurnItems;
    private final Quantum quantum;
    private final RunQueue[] queues =
            Arrays.stream(Share.values()).map(RunQueue::new).toArray(RunQueue[]::new);

    private Mode mode = Mode.EVEN;
    private long cycle;
    private long cycleStartNs;
    private long firstRoundNs;
    private int rounds;
    /// How much of their slices the shares have used in this round.
    private long slicedNs;
    /// The index of the share with which the next round begins.
    private int firstShare;

    private boolean isResting;
    private long restsSinceNs;
    private long longCycleNs;
    /// By how much the thread has lately stayed under [#BUSIEST].
    private long spareNs;

    private boolean hasCoreToSpare;
    private boolean isInSurge;
    private boolean holdsStandbysBack;
    /// Whether the last cycle served only the standbys, so that all of its time is theirs.
    private boolean wasForStandbys;

    /// @param logStalledMs see [dev.tidewater.core.log.Log#stalledMs]
    public Scheduler(Clock clock, LongSupplier logStalledMs, int fullTurnItems, int backlogTurnItems) {
        this.backlogTurnItems = backlogTurnItems;
        this.clock = clock;
        this.logStalledMs = logStalledMs;
        this.fullTurnItems = fullTurnItems;
        this.quantum = new Quantum(clock);
        this.cycleStartNs = clock.nowNs();
    }

    /// The one with which tasks count off their items.
    public Quantum quantum() {
        return quantum;
    }

    public Mode mode() {
        return mode;
    }

    /// The number of the present duty cycle.
    public long cycle() {
        return cycle;
    }

    /// Says whether the machine has an idle core, so that standbys may take all of this thread's spare time.
    public void setCoreToSpare(boolean hasOne) {
        hasCoreToSpare = hasOne;
    }

    /// Says whether events have only just filled the thread.
    public void setInSurge(boolean isIn) {
        isInSurge = isIn;
    }

    public void beginCycle(Mode next, long nowNs) {
        spareNs = Math.min(spareNs + (long) ((nowNs - cycleStartNs) * BUSIEST), LONGEST_NS / PARTS);
        queueOf(Share.STANDBYS).usedNs += wasForStandbys ? nowNs - cycleStartNs : 0;
        cycle++;
        cycleStartNs = nowNs;
        mode = next;
        clear();
    }

    private void clear() {
        for (RunQueue queue : queues) {
            queue.clear();
        }
    }

    /// Has a task take part in the next round. It has to be submitted again for each.
    public void submit(Share share, Task task) {
        queueOf(share).add(task);
    }

    @SuppressWarnings("EnumOrdinal") // It only indexes the queues.
    private RunQueue queueOf(Share share) {
        return queues[share.ordinal()];
    }

    /// Hears that a turn was too short for the fresh events. The other shares then get only their least parts.
    public void onEventsWaiting() {
        slicedNs = LONGEST_NS;
    }

    /// Serves all shares but the standbys, and returns whether there may be more to do at once.
    public boolean runRound() {
        firstRoundNs = rounds++ == 0 ? clock.nowNs() : firstRoundNs;
        slicedNs = 0;
        int from = isResting ? queues.length : firstShare;
        firstShare = isResting ? firstShare : 0;
        boolean worked = !isResting && from > 0;
        for (int i = 0; queues[i].share != Share.STANDBYS; i++) {
            RunQueue queue = queues[i];
            if (queue.size() > 0 && (i >= from || queue.share == Share.LOADS)) {
                worked |= serve(queue, mode == Mode.FRESH && queue.share != Share.EVENTS, true);
                if (queue.share == Share.FOLLOWERS && queue.size() > 0) {
                    slicedNs = LONGEST_NS;
                }
                if (i >= from && !hasTime()) {
                    firstShare = i + 1;
                    from = queues.length;
                    worked = true;
                }
            }
        }
        return worked;
    }

    /// Begins a further round if this cycle is to have one, and returns whether it is.
    public boolean beginFurtherRound() {
        boolean isDue = mode == Mode.BACKLOG && rounds < BACKLOG_ROUNDS && hasTime();
        if (isDue) {
            clear();
        }
        return isDue;
    }

    /// Whether more job code may be called in this cycle.
    public boolean hasTime() {
        return !isResting && (rounds == 0 || clock.nowNs() - firstRoundNs < LONGEST_NS);
    }

    private boolean serve(RunQueue queue, boolean isSliced, boolean isTimed) {
        long startNs = clock.nowNs();
        long itemsBefore = quantum.spentItems;
        boolean worked = isSliced ? runSlice(queue) : runEach(queue);
        queue.usedNs += worked && isTimed ? clock.nowNs() - startNs : 0;
        queue.usedItems += quantum.spentItems - itemsBefore;
        return worked;
    }

    /// What some shares have used together since [#forgetUse].
    public Use use(Share... shares) {
        long ns = 0;
        long items = 0;
        for (Share share : shares) {
            RunQueue queue = queueOf(share);
            ns += queue.usedNs;
            items += queue.usedItems;
        }
        return new Use(ns, items);
    }

    public void forgetUse() {
        for (RunQueue queue : queues) {
            queue.usedNs = 0;
            queue.usedItems = 0;
        }
    }

    private boolean runEach(RunQueue queue) {
        int turns = queue.size();
        int items = mode == Mode.BACKLOG && queue.share != Share.LOADS ? backlogTurnItems : fullTurnItems;
        quantum.sliceNs = isInSurge && mode == Mode.FRESH ? SURGE_TURN_NS : LONGEST_NS;
        boolean worked = queue.runNext(items);
        while (--turns > 0 && (queue.share == Share.LOADS || hasTime())) {
            worked |= queue.runNext(items);
        }
        quantum.sliceNs = LONGEST_NS;
        queue.owedNs = 0;
        return worked;
    }

    /// Gives a share what is left of its slice, or what it is owed if that is more.
    private boolean runSlice(RunQueue queue) {
        int items = Math.min(SHORT_TURN_ITEMS, fullTurnItems);
        quantum.sliceNs = queue.share.sliceNs;
        boolean worked = false;
        for (long nowNs = clock.nowNs(); queue.size() > 0 && (slicedNs < queue.share.sliceNs || queue.owedNs > 0); ) {
            if (queue.runNext(items)) {
                worked = true;
                long beforeNs = nowNs;
                nowNs = clock.nowNs();
                // A simulated clock stands still, and a slice has to end there too.
                long tookNs = nowNs > beforeNs ? nowNs - beforeNs : MS * items / (2L * fullTurnItems);
                long leastOwedNs = slicedNs < queue.share.sliceNs ? Math.min(queue.owedNs, 0) : Long.MIN_VALUE;
                queue.owedNs = Math.max(queue.owedNs - tookNs, leastOwedNs);
                slicedNs += tookNs;
            }
        }
        quantum.sliceNs = LONGEST_NS;
        return worked;
    }

    /// Serves the standbys, and returns whether there may be more to do at once.
    ///
    /// @param hasWorked whether anything else in this cycle got anywhere
    public boolean endCycle(boolean hasWorked) {
        boolean worked = runStandbys(hasWorked) || hasWorked;
        long nowNs = clock.nowNs();
        long busyNs = worked ? nowNs - cycleStartNs : 0;
        spareNs = Math.max(spareNs - busyNs, -LONGEST_NS / 2);
        for (RunQueue queue : queues) {
            queue.owedNs = Math.min(queue.owedNs + busyNs / PARTS, queue.size() > 0 ? LONGEST_NS / PARTS : 0);
        }
        if (isResting) {
            isResting = needsRest(nowNs - restsSinceNs);
        } else {
            longCycleNs = rounds > 0 ? nowNs - firstRoundNs : 0;
            isResting = longCycleNs >= 2 * LONGEST_NS;
            restsSinceNs = nowNs;
        }
        rounds = 0;
        return worked;
    }

    private boolean runStandbys(boolean hasWorked) {
        RunQueue standbys = queueOf(Share.STANDBYS);
        holdsStandbysBack = standbys.size() > 0 && spareNs < 0 && !hasCoreToSpare;
        slicedNs = hasWorked || holdsStandbysBack ? LONGEST_NS : 0;
        quantum.isLoad = false;
        boolean worked = standbys.size() > 0 && hasTime() && serve(standbys, true, hasWorked);
        wasForStandbys = worked && !hasWorked;
        quantum.isLoad = true;
        return worked;
    }

    /// It goes on while the log has yet to answer what was asked in its first half. A log that is away gets no more
    /// time than the job had.
    private boolean needsRest(long restedNs) {
        return restedNs < Math.min(longCycleNs / PARTS, LONGEST_REST_NS)
                || (restedNs < Math.min(longCycleNs, Lease.TERM_MS * MS)
                        && 2 * logStalledMs.getAsLong() * MS >= restedNs);
    }

    /// Whether it has refused work for now, so that the thread has to wake for it soon.
    public boolean isHoldingBack() {
        return isResting || holdsStandbysBack;
    }
}
