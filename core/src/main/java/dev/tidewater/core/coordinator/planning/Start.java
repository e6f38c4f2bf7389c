package dev.tidewater.core.coordinator.planning;

import dev.tidewater.core.plan.Plan;

/// What to do with a plan once it is made.
///
/// @param atMs the wall-clock time before which no bin is handed over, or 0
public record Start(Plan.State state, long atMs) {
    /// Only show it.
    public static final Start DRY_RUN = dryRunAt(0);
    /// Store it, to be reviewed and applied later.
    public static final Start SAVE = new Start(Plan.State.SAVED, 0);

    public static final Start NOW = at(0);

    /// Only show it, and keep the time for when the preview is applied.
    public static Start dryRunAt(long wallMs) {
        return new Start(Plan.State.PREVIEW, wallMs);
    }

    public static Start at(long wallMs) {
        return new Start(Plan.State.RUNNING, wallMs);
    }
}
