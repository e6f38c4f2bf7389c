package dev.tidewater.core.worker;

import dev.tidewater.core.model.Clock;
import java.util.function.IntPredicate;

/// Limits, by time, what a duty cycle spends on work that fresh events need not wait for, while a crowd is worked off.
///
/// That is the crowd's timers, later stages and followers' replays. An event passes through several cycles and waits
/// for all of it each time. A count of items cannot bound that: the time grows with the lanes, the job and the bins.
final class Leeway {
    static final long CYCLE_NS = 2_000_000;
    /// Short cycles cost more. A thread that is crowded for this long on end cannot afford them.
    static final long PATIENCE_MS = 10_000;

    private static final double LEAST_SHARE = 1 / 16.0;
    /// The share moves by this factor either way, so a cycle in which the thread lost its processor counts for little.
    private static final double STEP = 1.1;

    private final Clock clock;
    /// Of a usual slice. It is kept from one crowd to the next.
    private double share = 1;

    private boolean isInForce;
    private long uncrowdedMs;
    private long spentNs;

    Leeway(Clock clock) {
        this.clock = clock;
        this.uncrowdedMs = clock.nowMs();
    }

    /// @param isCrowded whether the writer is working off a crowd, and serves fresh events too
    void beginCycle(boolean isCrowded, long nowMs) {
        if (isInForce) {
            share = Math.clamp(spentNs > CYCLE_NS ? share / STEP : share * STEP, LEAST_SHARE, 1);
        }
        spentNs = 0;
        uncrowdedMs = isCrowded ? uncrowdedMs : nowMs;
        isInForce = isCrowded && nowMs - uncrowdedMs < PATIENCE_MS;
    }

    /// Gives `slice` its part of the usual number of items, and returns its answer.
    boolean run(int usualItems, IntPredicate slice) {
        if (!isInForce) {
            return slice.test(usualItems);
        }
        long startNs = clock.nowNs();
        boolean answer = slice.test((int) Math.ceil(usualItems * share));
        spentNs += clock.nowNs() - startNs;
        return answer;
    }
}
