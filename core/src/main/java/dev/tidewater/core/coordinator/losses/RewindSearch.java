package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Sighting;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Finds the offset to which a partition went back, by bisection. What survived is no newer than the lost landmark,
/// and what has been appended since has a later stamp or a later leader epoch.
///
/// A bridged topic's times may be its producers' own, in any order. They are used only if the epochs tell nothing.
final class RewindSearch {
    private final Log log;
    private final Sighting lost;
    private final CompletableFuture<Long> end;
    private boolean goesByTime;
    private @Nullable CompletableFuture<Optional<Landmark>> asked;
    private long askedOffset = -1;
    /// All before `low` has survived, and all from `high` on is new.
    private long low;

    private long high;
    private @Nullable Landmark lastSurvivor;

    /// @param isStamped whether the partition's times are the brokers'
    RewindSearch(Log log, Sighting lost, boolean isStamped) {
        this.log = log;
        this.lost = lost;
        this.goesByTime = isStamped;
        this.end = log.provenEnd(lost.partition());
    }

    /// @throws java.util.concurrent.CompletionException if the partition cannot be asked
    void advance() {
        if (askedOffset < 0 && end.isDone()) {
            high = Math.min(end.join(), lost.landmark().offset() + 1);
            ask(Math.max(0, high - 1));
        }
        while (asked != null && asked.isDone()) {
            narrow(asked.join().orElse(null));
            ask((low + high) / 2);
        }
    }

    boolean isDone() {
        return askedOffset >= 0 && low >= high;
    }

    private void ask(long offset) {
        askedOffset = offset;
        asked = low < high ? log.landmarks().at(lost.partition(), offset) : null;
    }

    /// @param found null where the log has been trimmed
    private void narrow(@Nullable Landmark found) {
        Landmark old = lost.landmark();
        boolean hasLaterEpoch =
                found != null && old.leaderEpoch() != Landmark.UNKNOWN && found.leaderEpoch() > old.leaderEpoch();
        boolean isFirstAnswer = askedOffset == Math.min(end.join(), old.offset() + 1) - 1;
        goesByTime |= isFirstAnswer && !hasLaterEpoch;
        if (hasLaterEpoch || (found != null && goesByTime && found.timestampMs() > old.timestampMs())) {
            high = askedOffset;
        } else {
            low = Math.min(high, (found == null ? askedOffset : found.offset()) + 1);
            lastSurvivor = found;
        }
    }

    /// Where the first new record is, or will be.
    long offset() {
        return high;
    }

    /// Where the partition ended when the search began.
    long end() {
        return end.join();
    }

    /// The batch before that, unless it has been trimmed.
    @Nullable
    Landmark lastSurvivor() {
        return lastSurvivor;
    }
}
