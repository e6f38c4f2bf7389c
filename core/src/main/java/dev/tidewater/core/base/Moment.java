package dev.tidewater.core.base;

/// A time by both clocks: one may step, and the other may stand still while a machine is suspended.
public record Moment(long nowNs, long wallMs) {
    public static Moment of(Clock clock) {
        return new Moment(clock.nowNs(), clock.wallMs());
    }

    /// How long it was until a later moment, by the clock that shows more.
    public long untilMs(Moment later) {
        return Math.max((later.nowNs - nowNs) / 1_000_000, Math.abs(later.wallMs - wallMs));
    }
}
