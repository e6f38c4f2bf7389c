package dev.tidewater.node.job;

import static dev.tidewater.state.savepoint.SavepointManifest.ERASURES_FOLDER;

import dev.tidewater.core.model.Erasure;
import dev.tidewater.core.model.Json;
import dev.tidewater.node.config.UserError;
import dev.tidewater.state.format.Checksums;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The erasures that a restore carries out again. They are noted in the job's store, and in each earlier savepoint that
/// the job knows of. A note is named by its SHA-256, and needs no other file.
public final class ErasureNotes {
    /// @param job the id of the one that has erased
    private record Note(String job, Erasure erasure) {}

    private ErasureNotes() {}

    public static void put(CheckpointStore place, String job, Erasure erasure) throws IOException {
        byte[] note = Json.write(new Note(job, erasure.again(erasure.timeMs(), null)));
        place.put(ERASURES_FOLDER, Checksums.sha256(note), out -> out.write(note));
    }

    static void copy(CheckpointStore from, CheckpointStore to) throws IOException {
        for (Note note : read(from, 0)) {
            put(to, note.job(), note.erasure());
        }
    }

    /// Those that have come at a savepoint's time or later, oldest first.
    ///
    /// @param former the savepoint's job, if it has one. That of a table's savepoint has no store
    static List<Erasure> since(
            long timeMs, CheckpointStore savepoint, @Nullable JobRecord former, Consumer<String> progress)
            throws IOException {
        return Stream.concat(
                        read(savepoint, timeMs).stream(),
                        former == null || former.store().isEmpty()
                                ? Stream.empty()
                                : inStoreOf(former, timeMs, progress))
                .map(Note::erasure)
                .distinct()
                .sorted(Comparator.comparingLong(Erasure::timeMs))
                .toList();
    }

    /// Another job may have that store by now.
    private static Stream<Note> inStoreOf(JobRecord former, long fromMs, Consumer<String> progress) {
        try (CheckpointStore store = CheckpointStore.attach(former.store())) {
            return read(store, fromMs).stream().filter(note -> note.job().equals(former.id()));
        } catch (IOException e) {
            progress.accept(
                    "The former job's store cannot be read, so only the erasures that the savepoint lists are carried out again: "
                            + e.getMessage());
            return Stream.empty();
        }
    }

    private static List<Note> read(CheckpointStore place, long fromMs) throws IOException {
        List<Note> notes = new ArrayList<>();
        for (String name : place.list(ERASURES_FOLDER).stream()
                .filter(each -> each.matches("[0-9a-f]{64}"))
                .sorted()
                .toList()) {
            byte[] bytes = place.get(ERASURES_FOLDER, name);
            if (!Checksums.sha256(bytes).equals(name)) {
                throw new UserError(
                        "%s/%s in %s is damaged, so erased keys could come back. Put back the file that has this SHA-256. Or delete it, and erase those keys again after the restore."
                                .formatted(ERASURES_FOLDER, name, place));
            }
            Note note = Json.read(bytes, Note.class);
            if (note.erasure().timeMs() >= fromMs) {
                notes.add(note);
            }
        }
        return notes;
    }
}
