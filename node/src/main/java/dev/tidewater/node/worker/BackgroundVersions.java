package dev.tidewater.node.worker;

import dev.tidewater.core.model.Erasure;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.VersionLoader;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.node.Retries;
import dev.tidewater.node.job.VersionStore;
import java.lang.ref.WeakReference;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Loads each version that a worker's threads ask for, on a thread of its own. All of them share one copy. That is
/// freed once a later version is there, no lane has it, and nobody has asked for it for a while.
final class BackgroundVersions implements VersionLoader {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundVersions.class);
    private static final long KEPT_NS = 5_000_000_000L;

    /// An erasure has the code of the version before it, and shares its copy, which has been compiled.
    private record Code(String id, int rules) {}

    private static final class Asked {
        volatile @Nullable Erasure loaded;
        volatile long askedNs;
    }

    private static final class Copy {
        /// Null while it is being loaded.
        volatile @Nullable WeakReference<Graph> loaded;
        /// Null once only its users keep it.
        volatile @Nullable Graph kept;

        /// That of the newest version that has asked for it.
        final AtomicInteger number = new AtomicInteger();

        volatile long askedNs;
    }

    private final Function<JobVersion, Graph> store;
    private final LongSupplier clockNs;
    private final Function<Erasure.Ref, Erasure> storedErasures;
    private final Map<Code, Copy> copies = new ConcurrentHashMap<>();
    private final Map<Erasure.Ref, Asked> erasures = new ConcurrentHashMap<>();

    BackgroundVersions(VersionStore store, LongSupplier clockNs) {
        this(store::unkeptGraph, store::erasure, clockNs);
    }

    /// @param store loads a version anew
    BackgroundVersions(
            Function<JobVersion, Graph> store, Function<Erasure.Ref, Erasure> storedErasures, LongSupplier clockNs) {
        this.storedErasures = storedErasures;
        this.store = store;
        this.clockNs = clockNs;
    }

    @Override
    public @Nullable Graph find(JobVersion version) {
        Code key = new Code(version.id(), version.rules());
        Copy copy = copies.computeIfAbsent(key, _ -> start(version));
        copy.number.accumulateAndGet(version.number(), Math::max);
        copy.askedNs = clockNs.getAsLong();
        WeakReference<Graph> loaded = copy.loaded;
        Graph graph = loaded == null ? null : loaded.get();
        if (graph != null) {
            copy.kept = graph;
        } else if (loaded != null) {
            copies.remove(key, copy);
        }
        return graph;
    }

    @Override
    public @Nullable Erasure erasure(Erasure.Ref ref) {
        Asked asked = erasures.computeIfAbsent(ref, _ -> {
            Asked begun = new Asked();
            inBackground(() -> begun.loaded = load(ref.version(), () -> storedErasures.apply(ref)));
            return begun;
        });
        asked.askedNs = clockNs.getAsLong();
        return asked.loaded;
    }

    /// Each heartbeat asks for it, so it also lets go of the others.
    @Override
    public Graph latestOr(Graph first) {
        erasures.values().removeIf(asked -> asked.loaded != null && clockNs.getAsLong() - asked.askedNs > KEPT_NS);
        Copy latest = copies.values().stream()
                .filter(each -> each.kept != null)
                .max(Comparator.comparingInt(each -> each.number.get()))
                .orElse(null);
        for (Copy copy : copies.values()) {
            if (!copy.equals(latest) && copy.loaded != null && clockNs.getAsLong() - copy.askedNs > KEPT_NS) {
                copy.kept = null;
            }
        }
        return Objects.requireNonNullElse(latest == null ? null : latest.kept, first);
    }

    private Copy start(JobVersion version) {
        Copy copy = new Copy();
        inBackground(() -> {
            Graph graph = load(version.number(), () -> store.apply(version));
            copy.askedNs = clockNs.getAsLong();
            copy.kept = graph;
            copy.loaded = new WeakReference<>(graph);
        });
        return copy;
    }

    /// The calling thread may have a job's context class loader.
    private static void inBackground(Runnable task) {
        Thread.ofPlatform()
                .inheritInheritableThreadLocals(false)
                .name("version-loader")
                .daemon()
                .start(task);
    }

    private static <T> T load(int version, Supplier<T> part) {
        for (String told = ""; ; Retries.pause()) {
            try {
                return part.get();
            } catch (RuntimeException | LinkageError e) {
                if (!told.equals(e.toString())) {
                    told = e.toString();
                    LOG.warn("Still trying to load the job's version {}: {}", version, told);
                }
            }
        }
    }
}
