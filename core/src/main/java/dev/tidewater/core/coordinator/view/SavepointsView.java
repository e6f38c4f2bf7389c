package dev.tidewater.core.coordinator.view;

import dev.tidewater.core.model.SavepointSchedule;
import dev.tidewater.core.savepoint.SavepointRun;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The job's savepoints.
///
/// @param runs oldest first
/// @param stoppedMs the time of the final savepoint at which the job has stopped, or 0
/// @param binsToCut how many bins the run under way has yet to cut
/// @param binsToCopy how many it has yet to copy
public record SavepointsView(
        List<SavepointRun> runs, @Nullable SavepointSchedule schedule, long stoppedMs, int binsToCut, int binsToCopy) {
    public static final SavepointsView NONE = new SavepointsView(List.of(), null, 0, 0, 0);

    public Optional<SavepointRun> newestWhole() {
        return runs.reversed().stream()
                .filter(run -> run.state() == SavepointRun.State.WHOLE)
                .findFirst();
    }

    /// The same with only the newest whole run and the last one.
    public SavepointsView inBrief() {
        List<SavepointRun> few = Stream.concat(
                        newestWhole().stream(), runs.reversed().stream().limit(1))
                .distinct()
                .toList();
        return new SavepointsView(few, schedule, stoppedMs, binsToCut, binsToCopy);
    }
}
