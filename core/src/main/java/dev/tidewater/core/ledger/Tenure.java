package dev.tidewater.core.ledger;

import dev.tidewater.core.model.Writer;

/// One owner's span of a bin's time.
///
/// @param plannedMs the logical time at which it is to start, or [#AT_ONCE]
public record Tenure(int generation, Writer writer, long plannedMs) {
    /// Hand over at the frontier where the handoff record lands.
    public static final long AT_ONCE = 0;
    /// A time that has passed in every lane, so that the owner releases where it stands.
    public static final long PASSED = 1;
}
