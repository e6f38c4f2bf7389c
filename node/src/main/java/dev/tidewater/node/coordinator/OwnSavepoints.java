package dev.tidewater.node.coordinator;

import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.SavepointSchedule;
import dev.tidewater.core.savepoint.SavepointRun;
import dev.tidewater.state.savepoint.SavepointWriter;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Tells this cluster's savepoints from those of a copy of it, which has the same id and remembers the same runs.
///
/// @param job its id
/// @param route how this leader reaches the store, or nothing if that is by the recorded URL. A copy with a store of
///     its own has another route, unless it is on another machine.
record OwnSavepoints(String job, String route) {
    private static final Logger LOG = LoggerFactory.getLogger(OwnSavepoints.class);

    void claim(CheckpointStore place) throws IOException {
        new SavepointWriter(place, job).claim(route);
    }

    /// Deletes a savepoint of the schedule, unless another cluster may count on it.
    ///
    /// @param known all runs that this cluster remembers
    void retire(SavepointRun old, SavepointSchedule schedule, List<SavepointRun> known, List<LaneId> lanes)
            throws IOException {
        // A folder that has been deleted already is made again, so that it does not seem to be away.
        try (CheckpointStore place = CheckpointStore.open(old.url())) {
            SavepointWriter writer = new SavepointWriter(place, job);
            Optional<String> takenBy = writer.note();
            if (takenBy.isEmpty() || (takenBy.get().equals(route) && !hasTwinAfter(old, schedule, known))) {
                writer.delete(lanes);
            } else {
                LOG.warn("The savepoint {} is left for you to delete, since it may be another cluster's", old.url());
            }
        }
    }

    /// A later savepoint that looks like this cluster's and is unknown to it is that of a copy, which shares `old`.
    private boolean hasTwinAfter(SavepointRun old, SavepointSchedule schedule, List<SavepointRun> known)
            throws IOException {
        List<String> folders;
        try (CheckpointStore all = CheckpointStore.attach(schedule.url())) {
            folders = all.folders();
        }
        for (String folder : folders) {
            long id = SavepointSchedule.timeOf(folder).orElse(0);
            if (id > old.id() && known.stream().noneMatch(run -> run.id() == id)) {
                try (CheckpointStore place = CheckpointStore.open(schedule.urlAt(id))) {
                    if (new SavepointWriter(place, job).note().equals(Optional.of(route))) {
                        return true;
                    }
                }
            }
        }
        return false;
    }
}
