package dev.tidewater.node.job;

import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.SavepointSchedule;
import dev.tidewater.core.model.SetBack;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.core.table.OfflineTables;
import dev.tidewater.core.table.SavedTables;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.schema.SavedSchemas;
import dev.tidewater.state.savepoint.SavepointWriter;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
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
    /// Adds the job's record, code, schemas and shared tables to the state that has been written, and then the
    /// manifest.
    ///
    /// @param landmarks from a [dev.tidewater.core.savepoint.LandmarkSurvey]
    public void put(SavepointWriter writer, SavedJob saved, List<Sighting> landmarks) throws IOException {
        put(writer, saved, landmarks, tables -> tables.savedAt(saved.timeMs(), setBacks));
    }

    /// The same for a job that is down.
    public void putOffline(SavepointWriter writer, SavedJob saved, List<Sighting> landmarks, OfflineTables.Times times)
            throws IOException {
        put(writer, saved, landmarks, tables -> tables.savedOffline(times, setBacks));
    }

    private void put(
            SavepointWriter writer, SavedJob saved, List<Sighting> landmarks, Function<SharedTables, SavedTables> cut)
            throws IOException {
        if (saved.stopped()) {
            AdoptedSinks.awaitCopies(topics, layout);
        }
        SharedTables tables = new SharedTables(topics, layout);
        SavedSchemas schemas = versions.schemasToSave(topics);
        writer.seal(tables.addTo(writer, schemas.addTo(writer, versions.copyTo(writer, saved)), () -> cut.apply(tables))
                .with(landmarks)
                .scheduled(schedule));
    }
}
