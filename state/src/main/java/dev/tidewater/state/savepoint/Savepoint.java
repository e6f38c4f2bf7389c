package dev.tidewater.state.savepoint;

import dev.tidewater.core.ledger.Share;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Json;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.core.restore.Succession;
import dev.tidewater.core.savepoint.BinCounts;
import dev.tidewater.core.savepoint.Item;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.core.wire.ByteReader;
import dev.tidewater.state.format.Checksums;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Reads a savepoint. Nothing is handed out before its checksum has been compared, and a file that is damaged or gone
/// ends the call with a [SavepointException] that names it. Thread-safe; its calls block.
public final class Savepoint {
    private final CheckpointStore store;
    private final SavepointManifest manifest;

    Savepoint(CheckpointStore store, SavepointManifest manifest) {
        this.store = store;
        this.manifest = manifest;
    }

    /// Reads the manifest alone. The caller closes the store.
    public static Savepoint open(CheckpointStore store) throws IOException {
        List<String> names;
        try {
            names = store.list(SavepointManifest.FOLDER);
        } catch (IOException e) {
            throw new SavepointException("No savepoint can be read at %s: %s".formatted(store, e.getMessage()));
        }
        if (names.isEmpty()) {
            throw new SavepointException("There is no savepoint at " + store
                    + ". A schedule puts each in a folder of its own below its URL.");
        }
        if (!names.contains(SavepointManifest.NAME)) {
            throw new SavepointException(
                    "The savepoint at %s is partial: it lacks %s/%s. It is still being taken, or has failed."
                            .formatted(store, SavepointManifest.FOLDER, SavepointManifest.NAME));
        }
        Savepoint named = withManifest(store, SavepointManifest.NAME);
        List<String> copies = names.stream()
                .filter(name -> name.startsWith(SavepointManifest.COPY_PREFIX) && !name.endsWith(".tmp"))
                .toList();
        if (copies.size() > 1 && !named.hasShares()) {
            for (String copy : copies) {
                Savepoint other = withManifest(store, copy);
                if (other.hasShares()) {
                    return other;
                }
            }
        }
        return named;
    }

    private static Savepoint withManifest(CheckpointStore store, String name) throws IOException {
        SavepointManifest manifest = SavepointManifest.decode(store.get(SavepointManifest.FOLDER, name), store);
        if (manifest == null) {
            throw damaged(store, SavepointManifest.FOLDER, name, "has a wrong checksum");
        }
        return new Savepoint(store, manifest);
    }

    private boolean hasShares() throws IOException {
        try {
            requireShares();
            return true;
        } catch (SavepointException _) {
            return false;
        }
    }

    public SavepointManifest manifest() {
        return manifest;
    }

    /// Tells it from any other savepoint, wherever it is copied.
    public String id() {
        return Checksums.sha256(Json.write(List.of(
                job().name(),
                job().timeMs(),
                job().shares().stream()
                        .map(share -> share.name() + ":" + share.checksum())
                        .toList())));
    }

    public SavedJob job() {
        return manifest.job();
    }

    /// Checks the code and the indexes, and that every data file is there. It reads no data file.
    public void requireFiles() throws IOException {
        for (String name : manifest.code()) {
            var _ = code(name);
        }
        for (Map.Entry<String, List<Share>> folder : sharesByFolder().entrySet()) {
            List<String> names = new ArrayList<>();
            for (Share share : folder.getValue()) {
                IntStream.range(0, indexOf(share).files().size())
                        .forEach(file -> names.add(ShareIndex.dataNameOf(share.name(), file)));
            }
            requireListed(folder.getKey(), names);
        }
    }

    /// Checks only that every share's index is there, as it is not if machines see different folders at one path.
    void requireShares() throws IOException {
        for (Map.Entry<String, List<Share>> folder : sharesByFolder().entrySet()) {
            requireListed(
                    folder.getKey(),
                    folder.getValue().stream()
                            .map(share -> ShareIndex.nameOf(share.name()))
                            .toList());
        }
    }

    private Map<String, List<Share>> sharesByFolder() {
        return job().shares().stream()
                .collect(Collectors.groupingBy(Savepoint::folderOf, TreeMap::new, Collectors.toList()));
    }

    private void requireListed(String folder, List<String> names) throws IOException {
        Set<String> listed = Set.copyOf(store.list(folder));
        for (String name : names) {
            if (!listed.contains(name)) {
                throw damaged(store, folder, name, "is missing");
            }
        }
    }

    /// Shows a share's items. It holds one data file in memory.
    public void read(Share share, Item.Sink sink) throws IOException {
        for (Item.Source file : filesOf(share)) {
            file.showTo(sink);
        }
    }

    /// A share's data files, which can be read side by side.
    public List<Item.Source> filesOf(Share share) throws IOException {
        ShareIndex index = indexOf(share);
        return IntStream.range(0, index.files().size())
                .<Item.Source>mapToObj(number -> sink -> read(share, index, number, sink))
                .toList();
    }

    private void read(Share share, ShareIndex index, int number, Item.Sink sink) throws IOException {
        ShareIndex.DataFile file = index.files().get(number);
        byte[] data = get(
                folderOf(share),
                ShareIndex.dataNameOf(share.name(), number),
                bytes -> bytes.length == file.length() && Checksums.of(bytes) == file.checksum());
        for (ByteReader in = new ByteReader().reset(data, 0, data.length); in.remaining() > 0; ) {
            sink.accept(ItemCodec.read(in, index.names()));
        }
    }

    /// One for each of the share's bins.
    public List<BinCounts> counts(Share share) throws IOException {
        return indexOf(share).bins();
    }

    /// How another job goes on from it.
    ///
    /// @param former that of the job which wrote it, if any did
    /// @param shared see [Succession]
    public Succession succession(@Nullable JobSpec former, Set<String> shared) {
        Function<Share, List<BinCounts>> counts = share -> {
            try {
                return counts(share);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
        return former == null
                ? new Succession(job(), counts, Restoration.Inheritance.NONE, "", 0, 0, Set.of())
                : new Succession(
                        job(),
                        counts,
                        former.inheritance(),
                        former.secret(),
                        former.signedLanes(),
                        former.format(),
                        shared);
    }

    /// A jar or a recipe, by its name in [SavepointManifest#code].
    public byte[] code(String name) throws IOException {
        return get(
                SavepointManifest.CODE_FOLDER,
                name,
                bytes -> Checksums.sha256(bytes).equals(name));
    }

    private ShareIndex indexOf(Share share) throws IOException {
        return Json.read(
                get(folderOf(share), ShareIndex.nameOf(share.name()), bytes -> Checksums.of(bytes) == share.checksum()),
                ShareIndex.class);
    }

    static String folderOf(Share share) {
        return ShareIndex.folderOf(share.stage(), share.lane());
    }

    private byte[] get(String folder, String name, Predicate<byte[]> isSound) throws IOException {
        byte[] bytes;
        try {
            bytes = store.get(folder, name);
        } catch (NoSuchFileException _) {
            throw damaged(store, folder, name, "is missing");
        }
        if (!isSound.test(bytes)) {
            throw damaged(store, folder, name, "has a wrong checksum");
        }
        return bytes;
    }

    private static SavepointException damaged(CheckpointStore store, String folder, String name, String how) {
        return new SavepointException(
                "The savepoint at %s is damaged: %s/%s %s. Put that file back from a copy, or use another savepoint."
                        .formatted(store, folder, name, how));
    }
}
