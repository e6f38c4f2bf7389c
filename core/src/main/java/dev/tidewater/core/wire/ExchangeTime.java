package dev.tidewater.core.wire;

import org.jspecify.annotations.Nullable;

/// What the records of an exchange's lane have made of its time.
///
/// A frontier counts only until one of a later term is in the lane. A deposed leader's may rest on the reports of a
/// writer whose successor has since rejected an input, and has other records to send before that time.
///
/// @param timeMs the largest frontier that counted
/// @param term the latest, or 0 if no frontier has named one
/// @param areTimersDue whether a [Control.TimersDue] for that frontier has counted
public record ExchangeTime(long timeMs, long term, boolean areTimersDue) {
    public static final ExchangeTime START = new ExchangeTime(0, 0, false);

    /// The first time of which nothing is due. No version begins, and no tenure ends, before it.
    public long untouchedMs() {
        return areTimersDue ? timeMs + 1 : timeMs;
    }

    public ExchangeTime after(@Nullable Control control) {
        return switch (control) {
            case Control.Frontier(long passedMs) -> after(passedMs, 0, false);
            case Control.TermFrontier(long passedMs, long itsTerm) -> after(passedMs, itsTerm, false);
            case Control.TimersDue(long passedMs, long itsTerm) -> after(passedMs, itsTerm, true);
            case null, default -> this;
        };
    }

    private ExchangeTime after(long passedMs, long itsTerm, boolean makesDue) {
        boolean areDue = (makesDue && passedMs >= timeMs) || (areTimersDue && passedMs <= timeMs);
        return itsTerm < term ? this : new ExchangeTime(Math.max(timeMs, passedMs), itsTerm, areDue);
    }
}
