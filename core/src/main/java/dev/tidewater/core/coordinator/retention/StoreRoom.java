package dev.tidewater.core.coordinator.retention;

import dev.tidewater.core.base.Clock;
import java.util.stream.Stream;

/// Decides when a restore point has to give way to checkpoints. One goes at a time, and the next only if the store
/// is still full after sweeps have deleted its files.
public final class StoreRoom {
    /// A worker may tell of a refusal for this long.
    private static final long REPORTED_MS = 5_000;

    private static final long FULL_SHOWN_MS = 30_000;
    private static final long GIVEN_SHOWN_MS = 3_600_000;
    private static final long NEVER = Long.MIN_VALUE / 2;

    private final Clock clock;
    private long refusedMs = NEVER;
    private long givenMs = NEVER;

    /// When the files of the last point that gave way were known to be gone.
    private long freedMs = NEVER;

    StoreRoom(Clock clock) {
        this.clock = clock;
    }

    void onRefusal() {
        refusedMs = clock.nowMs();
    }

    boolean awaitsSweeps() {
        return freedMs < givenMs;
    }

    /// @param afterMs every lane has had a sweep that began no sooner
    void onAllSwept(long afterMs) {
        if (afterMs >= givenMs) {
            freedMs = clock.nowMs();
        }
    }

    public boolean isWanted() {
        return !awaitsSweeps() && refusedMs > freedMs + REPORTED_MS && clock.nowMs() - refusedMs < REPORTED_MS;
    }

    public void onGiven() {
        givenMs = clock.nowMs();
    }

    Stream<String> problems() {
        return Stream.concat(
                Stream.of("the store is full, so checkpoints wait; give it more room")
                        .filter(_ -> clock.nowMs() - refusedMs < FULL_SHOWN_MS),
                Stream.of(
                                "older restore points have given way to checkpoints within the last hour, since the store was full."
                                        + " The job can go back less far; give the store more room, or shorten restore-point-reach")
                        .filter(_ -> clock.nowMs() - givenMs < GIVEN_SHOWN_MS));
    }
}
