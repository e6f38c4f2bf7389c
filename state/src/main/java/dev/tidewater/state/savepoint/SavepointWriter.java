package dev.tidewater.state.savepoint;

import static dev.tidewater.state.savepoint.SavepointManifest.CODE_FOLDER;
import static dev.tidewater.state.savepoint.SavepointManifest.FOLDER;
import static dev.tidewater.state.savepoint.SavepointManifest.NAME;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.core.ledger.Share;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.state.format.Checksums;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;

/// Begins, ends and deletes a savepoint. In between, [ShareWriter]s write its state. Each call may be repeated.
public final class SavepointWriter {
    private static final String CLAIM_PREFIX = "claim-";

    private final CheckpointStore store;
    private final String claim;

    /// The `owner` tells who writes it, such as a job's id. It must be fit for a file's name.
    public SavepointWriter(CheckpointStore store, String owner) {
        this.store = store;
        this.claim = CLAIM_PREFIX + owner;
    }

    /// Whether the place has anybody's savepoint, whole or not.
    public static boolean hasBegunIn(CheckpointStore place) throws IOException {
        return place.list(FOLDER).stream().anyMatch(name -> name.equals(NAME) || name.startsWith(CLAIM_PREFIX));
    }

    /// Takes the place, unless it is a job's store, or has a whole savepoint or another owner's partial one. Of two
    /// owners that try at once, at most one succeeds.
    public void claim() throws IOException {
        claim("");
    }

    /// The same, with a note by which copies of one owner can tell their savepoints apart.
    public void claim(String note) throws IOException {
        requireFree();
        store.put(FOLDER, claim, out -> out.write(note.getBytes(UTF_8)));
        requireFree();
    }

    /// The note of this owner's claim, if it has claimed the place.
    public Optional<String> note() throws IOException {
        return store.list(FOLDER).contains(claim)
                ? Optional.of(new String(store.get(FOLDER, claim), UTF_8))
                : Optional.empty();
    }

    private void requireFree() throws IOException {
        if (store.list(CheckpointStore.JOB_FOLDER).stream().anyMatch(name -> !name.isEmpty())) {
            throw new SavepointException(store + " is a job's store; choose another place");
        }
        List<String> names = store.list(FOLDER);
        if (names.contains(NAME)) {
            throw new SavepointException(store + " has a savepoint already; choose another place, or delete that one");
        }
        if (names.stream().anyMatch(name -> name.startsWith(CLAIM_PREFIX) && !name.startsWith(claim))) {
            throw new SavepointException("another job has begun a savepoint at " + store + "; choose another place");
        }
    }

    /// Writes a jar or a recipe, whose name is its SHA-256.
    public CheckpointStore place() {
        return store;
    }

    public void putCode(String name, byte[] content) throws IOException {
        store.put(CODE_FOLDER, name, out -> out.write(content));
    }

    /// Deletes what abandoned attempts have left, and writes the manifest after its copy.
    public void seal(SavepointManifest manifest) throws IOException {
        if (!store.list(FOLDER).contains(claim)) {
            throw new SavepointException(store + " is not the place that was claimed, or has been emptied since");
        }
        Savepoint whole = new Savepoint(store, manifest);
        whole.requireShares();
        Set<String> shares = manifest.job().shares().stream().map(Share::name).collect(Collectors.toSet());
        long order = shares.stream()
                .mapToLong(name -> orderOf(name).orElse(Long.MAX_VALUE))
                .max()
                .orElse(0);
        for (String folder : manifest.job().shares().stream()
                .map(Savepoint::folderOf)
                .distinct()
                .toList()) {
            store.deleteAll(
                    folder,
                    store.list(folder).stream()
                            .filter(file -> orderOf(file).orElse(0) <= order)
                            .filter(file -> file.endsWith(".tmp") || !shares.contains(ShareIndex.shareOf(file)))
                            .toList());
        }
        byte[] bytes = manifest.encode();
        whole.requireShares(); // A later savepoint in this place deletes them before it becomes whole.
        store.put(FOLDER, SavepointManifest.COPY_PREFIX + Checksums.sha256(bytes), out -> out.write(bytes));
        store.put(FOLDER, NAME, out -> out.write(bytes));
    }

    /// A worker's files begin with the id of their order. A deposed leader must leave those of later ones.
    private static OptionalLong orderOf(String name) {
        return name.matches("\\d{1,18}-.*")
                ? OptionalLong.of(Long.parseLong(name.substring(0, name.indexOf('-'))))
                : OptionalLong.empty();
    }

    /// Deletes this owner's savepoint, whole or not. The manifest goes first.
    public void delete(List<LaneId> lanes) throws IOException {
        if (!store.list(FOLDER).contains(claim)) {
            store.removeIfEmpty();
            return;
        }
        store.delete(FOLDER, NAME);
        empty(SavepointManifest.ERASURES_FOLDER);
        for (LaneId lane : lanes) {
            empty(ShareIndex.folderOf(lane.stage(), lane.index()));
        }
        empty(CODE_FOLDER);
        empty(FOLDER);
        store.removeIfEmpty();
    }

    private void empty(String folder) throws IOException {
        store.deleteAll(folder, store.list(folder));
    }
}
