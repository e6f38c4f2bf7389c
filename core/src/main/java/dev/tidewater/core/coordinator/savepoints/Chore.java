package dev.tidewater.core.coordinator.savepoints;

import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.core.savepoint.SavepointRun;
import java.util.List;

/// Work on a savepoint's files that the leader leaves to its driver. Each may be done more than once.
public sealed interface Chore {
    SavepointRun run();

    /// Takes the run's URL for this job, unless something else is there.
    record Claim(SavepointRun run) implements Chore {}

    /// Writes the job's code and then the manifest, which makes the savepoint whole.
    record Seal(SavepointRun run, SavedJob job, List<Sighting> landmarks) implements Chore {}

    record Delete(SavepointRun run) implements Chore {}
}
