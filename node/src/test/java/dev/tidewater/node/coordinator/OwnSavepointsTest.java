package dev.tidewater.node.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.model.SavepointSchedule;
import dev.tidewater.core.savepoint.SavepointRun;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OwnSavepointsTest {
    private static final OwnSavepoints ORIGINAL = new OwnSavepoints("id", "");
    private static final OwnSavepoints COPY = new OwnSavepoints("id", "/copy/store");

    @TempDir
    Path backups;

    @Test
    void aCopyWithItsOwnStoreDeletesOnlyWhatItHasTaken() throws IOException {
        SavepointRun shared = take(ORIGINAL, 1_000);
        SavepointRun trial = take(COPY, 2_000);

        retire(COPY, shared, trial);
        assertThat(Path.of(shared.url())).exists();

        retire(ORIGINAL, shared, take(ORIGINAL, 3_000));
        assertThat(Path.of(shared.url())).doesNotExist();

        retire(COPY, trial, take(COPY, 4_000));
        assertThat(Path.of(trial.url())).doesNotExist();
    }

    @Test
    void twinsWithTheSamePathsLeaveWhatTheyShare() throws IOException {
        SavepointRun shared = take(ORIGINAL, 1_000);
        take(ORIGINAL, 2_000);

        retire(ORIGINAL, shared, take(ORIGINAL, 2_001));

        assertThat(Path.of(shared.url())).exists();
    }

    private SavepointSchedule schedule() {
        return new SavepointSchedule(backups.toString(), 1_000, 1, 0);
    }

    private SavepointRun take(OwnSavepoints cluster, long timeMs) throws IOException {
        String url = schedule().urlAt(timeMs);
        cluster.claim(CheckpointStore.open(url));
        return new SavepointRun(timeMs, url, false, SavepointRun.State.WHOLE, timeMs, 0, 0, null);
    }

    private void retire(OwnSavepoints cluster, SavepointRun old, SavepointRun newer) throws IOException {
        cluster.retire(old, schedule(), List.of(old, newer), List.of());
    }
}
