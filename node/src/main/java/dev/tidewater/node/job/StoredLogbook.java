package dev.tidewater.node.job;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.Footing;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.LogbookStore;
import dev.tidewater.core.logbook.Pages;
import dev.tidewater.core.logbook.RestorePoint;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.node.Retries;
import dev.tidewater.state.io.SystemClock;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.state.upkeep.Sweeper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The logbook in the checkpoint store. Each entry is a file of gzipped JSON, which gives it a checksum.
public final class StoredLogbook implements LogbookStore {
    private static final Logger LOG = LoggerFactory.getLogger(StoredLogbook.class);
    public static final String FOLDER = "logbook";
    /// The format's version.
    private static final String SUFFIX = ".1";

    private static final int READS_AT_ONCE = 32;

    private final CheckpointStore store;

    private final IntFunction<CheckpointStore> layouts;

    /// For a caller that looks at one layout.
    public StoredLogbook(CheckpointStore store) {
        this(store, _ -> {
            throw new IllegalStateException("it knows no other layout");
        });
    }

    /// @param layouts gives the store as the layout of an incarnation sees it
    public StoredLogbook(CheckpointStore store, IntFunction<CheckpointStore> layouts) {
        this.store = store;
        this.layouts = layouts;
    }

    @Override
    public LogbookStore ofLayout(int incarnation) {
        return new StoredLogbook(layouts.apply(incarnation), layouts);
    }

    /// Blocks, and tries only once.
    ///
    /// @throws UncheckedIOException if the store is away
    public List<Logbook.Entry> readNow() {
        return readNow(_ -> true);
    }

    private List<Logbook.Entry> readNow(Predicate<String> subjects) {
        try {
            return readAll(store, FOLDER, subjects);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /// A page may be deleted after it was listed. It then has a successor, for which this lists again.
    private static List<Logbook.Entry> readAll(CheckpointStore store, String folder, Predicate<String> subjects)
            throws IOException {
        List<Logbook.Entry> entries = new ArrayList<>();
        Set<String> tried = new HashSet<>();
        Set<String> lacking = new HashSet<>();
        do {
            Predicate<String> wanted = lacking.isEmpty() ? subjects : Set.copyOf(lacking)::contains;
            List<String> names = store.list(folder).stream()
                    .filter(name -> name.endsWith(SUFFIX) && wanted.test(subjectOf(name)) && !tried.contains(name))
                    .toList();
            tried.addAll(names);
            lacking.clear();
            List<Optional<Logbook.Entry>> found;
            try {
                found = names.stream()
                        .gather(Gatherers.mapConcurrent(READS_AT_ONCE, (String name) -> readEntry(store, folder, name)))
                        .toList();
            } catch (UncheckedIOException e) {
                throw requireNonNull(e.getCause());
            }
            for (int i = 0; i < names.size(); i++) {
                String subject = subjectOf(names.get(i));
                found.get(i).ifPresentOrElse(entries::add, () -> lacking.add(subject));
            }
        } while (!lacking.isEmpty());
        return entries;
    }

    private static String subjectOf(String file) {
        return file.substring(0, file.indexOf('.'));
    }

    /// This layout's last stop, even if that has been undone. It is as [#readNow].
    Optional<Logbook.Stopped> findStop() {
        return readEntry(Logbook.Stopped.NAME + SUFFIX).map(Logbook.Stopped.class::cast);
    }

    /// The times that the job has gone back to this layout.
    List<Logbook.Undone> findUndone() throws IOException {
        return store.list(FOLDER).stream()
                .filter(name -> name.startsWith(Logbook.Undone.PREFIX) && name.endsWith(SUFFIX))
                .flatMap(name -> readEntry(name).stream())
                .map(Logbook.Undone.class::cast)
                .toList();
    }

    /// The landmarks of the cluster's ledger in a layout's logbook. There are none before a leader has run.
    static List<Sighting> tokenIn(CheckpointStore whole, String layoutSuffix) throws IOException {
        return new Pages(readAll(whole, FOLDER + layoutSuffix, Logbook.ClusterPage.NAME::equals))
                .inForce()
                .flatMap(page -> page.sightings().stream())
                .distinct()
                .toList();
    }

    /// The same of all layouts.
    static List<Sighting> tokensIn(CheckpointStore whole) throws IOException {
        List<Sighting> all = new ArrayList<>();
        for (String folder : whole.folders()) {
            if (folder.startsWith(FOLDER)) {
                all.addAll(tokenIn(whole, folder.substring(FOLDER.length())));
            }
        }
        return all;
    }

    private Optional<Logbook.Entry> readEntry(String name) {
        return readEntry(store, FOLDER, name);
    }

    private static Optional<Logbook.Entry> readEntry(CheckpointStore store, String folder, String name) {
        try {
            return PackedJson.find(store, folder, name, Logbook.Entry.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public CompletableFuture<List<Logbook.Entry>> read() {
        return persist(this::readNow);
    }

    @Override
    public CompletableFuture<Optional<Logbook.Entry>> read(String name) {
        return persist(() -> readEntry(name + SUFFIX));
    }

    @Override
    public CompletableFuture<?> write(Logbook.Entry entry) {
        return persist(() -> writeNow(entry));
    }

    @Override
    public CompletableFuture<?> delete(Logbook.Entry entry) {
        return persist(() -> {
            try {
                store.delete(FOLDER, entry.name() + SUFFIX);
                return entry;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    @Override
    public CompletableFuture<List<Logbook.Entry>> readPages(String subject) {
        return persist(() -> readNow(subject::equals));
    }

    @Override
    public CompletableFuture<BinSet> damagedBins(LaneId lane, Footing footing) {
        Sweeper sweeper = new Sweeper(store, 1, new SystemClock(), 0);
        return persist(() -> footing.damagedBins(some -> sweeper.hasFiles(lane, some)));
    }

    @Override
    public CompletableFuture<List<LaneId>> damagedLanes(RestorePoint point) {
        List<LaneId> lanes = point.lanes();
        Sweeper sweeper = new Sweeper(store, lanes.size(), new SystemClock(), 0);
        return persist(() -> lanes.stream()
                .gather(Gatherers.mapConcurrent(
                        Sweeper.LANES_AT_ONCE,
                        (LaneId lane) -> Optional.of(lane)
                                .filter(_ -> !sweeper.hasFiles(
                                        lane, point.footing(lane).stored()))))
                .flatMap(Optional::stream)
                .toList());
    }

    Logbook.Entry writeNow(Logbook.Entry entry) {
        try {
            PackedJson.put(store, FOLDER, entry.name() + SUFFIX, entry);
            return entry;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /// That of one of a job's layouts, for a command that runs beside no node of it.
    static StoredLogbook of(CheckpointStore whole, JobRecord layout) {
        return new StoredLogbook(new ClaimedStore(whole, layout.id(), folder -> folder + layout.suffix()));
    }

    void deleteStop() throws IOException {
        store.delete(FOLDER, Logbook.Stopped.NAME + SUFFIX);
    }

    /// Repeats a call on a thread of its own, until it succeeds or the result is cancelled.
    private static <T> CompletableFuture<T> persist(Supplier<T> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        Thread.ofVirtual().name("logbook").start(() -> {
            for (int tries = 0; !result.isDone(); tries++) {
                try {
                    result.complete(call.get());
                } catch (UncheckedIOException e) {
                    if (tries == 0) {
                        LOG.warn("The logbook waits for the store: {}", e.getMessage());
                    }
                    Retries.pause();
                }
            }
        });
        return result;
    }
}
