package dev.tidewater.core.coordinator.retention;

import dev.tidewater.core.base.Moment;

/// How things stand with a leader at one round of its janitor.
///
/// @param acceptances how many losses have been accepted
/// @param at by the time for which the coordinator has been awake, and by the agreed wall clock
public record Round(long term, int format, int acceptances, Moment at) {
    /// Whether the same leader has led since an earlier round, with no loss accepted.
    public boolean continues(Round earlier) {
        return term == earlier.term && acceptances == earlier.acceptances;
    }

    /// The time since a round that it [#continues], as far as both clocks bear it out.
    public long provenSinceMs(Round earlier) {
        long awakeMs = (at.nowNs() - earlier.at.nowNs()) / 1_000_000;
        return Math.max(0, Math.min(awakeMs, at.wallMs() - earlier.at.wallMs()));
    }
}
