package dev.tidewater.core.coordinator.planning;

import dev.tidewater.core.plan.Plan;

/// What to do with a plan once it is made.
///
/// @param atMs the wall-clock time before which no bin is handed over, or 0
public record Start(Plan.State state, long atMs) {
    /// Only show it.
    public static final Start DRY_RUN = new Start(Plan.State.PREVIEW, 0);
    /// Store it, to be reviewed and applied later.
    public static final Start SAVE = new Start(Plan.State.SAVED, 0);

    public static final Start NOW = at(0);

    public static Start at(long wallMs) {
        return new Start(Plan.State.RUNNING, wallMs);
    }
}
