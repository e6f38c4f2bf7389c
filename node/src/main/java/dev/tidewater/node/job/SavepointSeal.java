package dev.tidewater.node.job;

import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.SetBack;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.core.savepoint.SavepointSchedule;
import dev.tidewater.kafka.Topics;
import dev.tidewater.state.savepoint.SavepointWriter;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Makes a job's savepoint whole, whether it is live, final or offline.
///
/// @param setBacks see [dev.tidewater.core.logbook.Logbook#setBacks]
public record SavepointSeal(
        Topics topics,
        Layout layout,
        VersionStore versions,
        List<SetBack> setBacks,
        @Nullable SavepointSchedule schedule) {
    /// Adds the job's record, code and shared tables to the state that has been written, and then the manifest.
    ///
    /// @param landmarks from a [dev.tidewater.core.savepoint.LandmarkSurvey]
    public void put(SavepointWriter writer, SavedJob saved, List<Sighting> landmarks) throws IOException {
        writer.seal(new SharedTables(topics, layout)
                .addTo(writer, versions.copyTo(writer, saved), setBacks)
                .with(landmarks)
                .scheduled(schedule));
    }
}
