package dev.tidewater.core.coordinator.load;

import dev.tidewater.core.model.Clock;
import dev.tidewater.core.plan.Pacer;
import java.util.HashMap;
import java.util.Map;

/// Spaces out the steps and new standbys that each worker begins. Small ones end so soon that limits on bytes and on
/// steps at a time never hold them back, yet each costs a restore and a replay.
public final class CopySpacer {
    /// A worker that has rested may begin a few together, which then share a replay.
    private static final long CREDIT_MS = 200;
    /// Steps that cannot wait are owed for, but hold back the others for no longer than this.
    private static final long MOST_DEBT_MS = 3_000;

    private final Pacer pacer;
    private final Clock clock;
    private final Map<String, Long> opensMs = new HashMap<>();
    private boolean wasUsed;

    public CopySpacer(Pacer pacer, Clock clock) {
        this.pacer = pacer;
        this.clock = clock;
    }

    public boolean admits(String worker) {
        return opensMs.getOrDefault(worker, Long.MIN_VALUE) <= clock.nowMs();
    }

    /// Counts a step that the worker begins, with the weight that [Pacer#weightOf] gives it.
    public void pass(String worker, double weight) {
        long nowMs = clock.nowMs();
        long fromMs = Math.max(opensMs.getOrDefault(worker, Long.MIN_VALUE), nowMs - CREDIT_MS);
        opensMs.put(worker, Math.min(fromMs + pacer.gapMs(worker, weight), nowMs + MOST_DEBT_MS));
        wasUsed = true;
    }

    /// Whether anything has passed since the last call. It also forgets the workers that have rested.
    public boolean takeUsed() {
        opensMs.values().removeIf(timeMs -> timeMs < clock.nowMs() - CREDIT_MS);
        boolean used = wasUsed;
        wasUsed = false;
        return used;
    }
}
