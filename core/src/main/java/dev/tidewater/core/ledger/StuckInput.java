package dev.tidewater.core.ledger;

import dev.tidewater.internal.guard.InputId;
import java.util.Objects;

/// An input whose call has hung, or that is [Phase#FAILING]. Only its bin's owner may run it, and only once for each
/// attempt.
///
/// @param call the latest hang that counted
/// @param attempt rises whenever another try is allowed, so that late news of an earlier one changes nothing
/// @param limitMs the time that a try has
public record StuckInput(InputId id, HungCall call, Phase phase, int attempt, long limitMs) {
    public enum Phase {
        /// The owner is to try it.
        DUE,
        /// That try has hung too, so its bin is parked until an operator decides.
        PARKED,
        /// It is parked and cannot be skipped, since it has succeeded before, and output or a rejection counts on that.
        COUNTED_ON,
        /// It is parked, and the owner is to reject it.
        SKIPPING,
        /// It is counted on, and is rejected all the same once the lane has gone back for its bin.
        FORCED,
        /// It is counted on, and does not hang but fails with an error. Tries cost little, so they go on.
        FAILING,
        /// An owner has got through it. A replay needs the same limit.
        PASSED;

        public boolean isCountedOn() {
            return this == COUNTED_ON || this == FORCED || this == FAILING;
        }

        /// Whether nothing may run the input.
        public boolean parks() {
            return this != DUE && this != FAILING && this != PASSED;
        }
    }

    public int bin() {
        return call.bin();
    }

    public boolean hasHung() {
        return call.attempt() != HungCall.NO_HANG;
    }

    /// The decision that skips it.
    public Rejection rejection() {
        HungCall.Name name = Objects.requireNonNullElseGet(
                call.name(),
                () -> new HungCall.Name(Rejection.NO_OFFSET, "an input that hung on an older release", "", 0));
        return new Rejection(
                bin(),
                id,
                name.offset(),
                name.what(),
                name.key(),
                call.keyId(),
                call.failure().reason(),
                call.hang().stack());
    }

    StuckInput in(Phase next) {
        return new StuckInput(id, call, next, next.parks() ? attempt : attempt + 1, limitMs);
    }

    StuckInput after(HungCall latest) {
        return new StuckInput(id, latest, phase, attempt, limitMs);
    }

    StuckInput withLimitMs(long other) {
        return new StuckInput(id, call, phase, attempt, other);
    }
}
