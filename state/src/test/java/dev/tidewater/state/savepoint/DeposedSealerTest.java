package dev.tidewater.state.savepoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.ledger.Share;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.core.savepoint.SavedStage;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A leader wakes in the sealing of a savepoint that has been cancelled, and whose place is being used again.
class DeposedSealerTest {
    private final CheckpointStore place;
    private final SavepointWriter writer;
    private final SavepointManifest cancelled;
    private final SavepointManifest later;

    DeposedSealerTest(@TempDir Path folder) throws IOException {
        place = CheckpointStore.open(folder.toString());
        writer = new SavepointWriter(place, "job");
        writer.claim();
        cancelled = exported(place, 1);
        later = exported(place, 2);
    }

    private static SavepointManifest exported(CheckpointStore place, long order) throws IOException {
        Share share = new ShareWriter(place, order + "-0-0-1-1", 0, 0).finish();
        SavedStage stage = new SavedStage(
                "in", Stage.Kind.SOURCE, "in", null, 1, List.of(), List.of(), null, List.of(share), null);
        return new SavepointManifest(
                SavepointManifest.FORMAT,
                new SavedJob("job", order, false, 1, List.of(), List.of(stage)),
                null,
                null,
                List.of());
    }

    @Test
    void itLeavesTheSharesOfTheLaterOne() throws IOException {
        writer.seal(cancelled);
        writer.seal(later);

        assertLaterIsWhole();
    }

    @Test
    void itsLastWriteDoesNotReplaceTheLaterManifest() throws IOException {
        CheckpointStore paused = (CheckpointStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {CheckpointStore.class}, (_, method, arguments) -> {
                    if (method.getName().equals("put")) {
                        writer.seal(later);
                    }
                    return method.invoke(place, arguments);
                });
        new SavepointWriter(paused, "job").seal(cancelled);

        assertLaterIsWhole();
    }

    private void assertLaterIsWhole() throws IOException {
        Savepoint savepoint = Savepoint.open(place);
        savepoint.requireFiles();
        assertThat(savepoint.job()).isEqualTo(later.job());
    }
}
