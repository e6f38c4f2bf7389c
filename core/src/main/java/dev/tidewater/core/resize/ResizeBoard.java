package dev.tidewater.core.resize;

import dev.tidewater.core.savepoint.SavepointRun;
import dev.tidewater.core.savepoint.SavepointSchedule;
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
    /// @param isLevel whether it is worth trying a pause
    /// @param reached the id of the pause at which all of its bins stand, or 0
    /// @param failure why it can never take over
    public record Report(
            int incarnation,
            boolean isLevel,
            long reached,
            @Nullable String failure) {}

    private volatile @Nullable Orders orders;
    private volatile Report report = new Report(0, false, 0, null);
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
