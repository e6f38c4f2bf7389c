package dev.tidewater.state.io;

import dev.tidewater.core.model.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/// Has a process's checkpoints and paced copies leave the store to reads that output is waiting for. A store serves
/// requests in turn, so each of those reads would otherwise wait for all the rest. Thread-safe.
public final class RightOfWay {
    /// A read that never succeeds must not stop every checkpoint.
    public static final long LONGEST_CLAIM_MS = 30_000;
    /// How long a job that gives way waits before it asks again.
    public static final long WAIT_NS = 20_000_000;

    private record Claim(BooleanSupplier lasts, long untilMs) {}

    private final Clock clock;
    private final List<Claim> claims = new ArrayList<>();

    public RightOfWay(Clock clock) {
        this.clock = clock;
    }

    /// The claim ends for good when `lasts` is first found false. Any thread may ask it, so it must take no lock.
    public synchronized void claim(BooleanSupplier lasts) {
        dropEnded();
        claims.add(new Claim(lasts, clock.nowMs() + LONGEST_CLAIM_MS));
    }

    public synchronized boolean isClaimed() {
        dropEnded();
        return !claims.isEmpty();
    }

    private void dropEnded() {
        long nowMs = clock.nowMs();
        claims.removeIf(claim -> nowMs >= claim.untilMs() || !claim.lasts().getAsBoolean());
    }
}
