package dev.tidewater.core.resize;

import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.SavepointSchedule;
import dev.tidewater.core.model.Takeover;
import dev.tidewater.core.savepoint.SavepointRun;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// All that passes between a job's leader and that of its successor. They run in one process, on different threads.
public final class ResizeBoard {
    /// The job's format and what operators have chosen, which the successor is to keep.
    ///
    /// @param rebalances the daily ones, each with the time up to which its turns have been planned
    public record Choices(
            int format,
            Set<String> drained,
            boolean autopilot,
            Map<String, Long> rebalances,
            @Nullable SavepointSchedule schedule,
            List<SavepointRun> savepoints) {}

    /// What the job's ledger holds.
    public record Orders(ResizeRun run, Choices choices) {}

    /// How the successor is doing.
    ///
    /// @param lagMs that of its slowest worker, or [Long#MAX_VALUE] until it runs
    /// @param reached the id of the pause at which all of its bins stand, or 0
    /// @param late a lane that has yet to reach the pause
    /// @param problems those that its status lists
    /// @param failure why it can never take over
    public record Report(
            int incarnation,
            long lagMs,
            long reached,
            @Nullable LaneId late,
            List<String> problems,
            @Nullable String failure) {
        /// Of a successor that has not been heard.
        public static final Report NONE = new Report(0, Long.MAX_VALUE, 0, null, List.of(), null);
    }

    private volatile @Nullable Orders orders;
    private volatile Report report = Report.NONE;
    private volatile @Nullable Takeover takeover;
    private volatile @Nullable ResizeBoard successor;
    private volatile @Nullable Pause rehearsal;

    /// Says which board the job's successor has in this process, if it runs here.
    public void setSuccessor(@Nullable ResizeBoard its) {
        successor = its;
    }

    public @Nullable ResizeBoard successor() {
        return successor;
    }

    /// Tells the job's own aggregator which times its successor needs the sources to reach.
    public void setRehearsal(@Nullable Pause pause) {
        rehearsal = pause;
    }

    public @Nullable Pause rehearsal() {
        return rehearsal;
    }

    public void post(Orders latest) {
        orders = latest;
    }

    public void post(Report latest) {
        report = latest;
    }

    /// The driver says so once the former layout has stopped for good.
    public void takeOver(Takeover agreed) {
        takeover = agreed;
    }

    public @Nullable Orders orders() {
        return orders;
    }

    public Report report() {
        return report;
    }

    public @Nullable Takeover takeover() {
        return takeover;
    }
}
