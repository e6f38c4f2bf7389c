package dev.tidewater.node.worker;

import dev.tidewater.api.graph.Graph;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.VersionLoader;
import dev.tidewater.node.Retries;
import java.lang.ref.WeakReference;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Loads each version that a worker's threads ask for, on a thread of its own. All of them share one copy. That is
/// freed once a later version is there, no lane has it, and nobody has asked for it for a while.
final class BackgroundVersions implements VersionLoader {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundVersions.class);
    private static final long KEPT_NS = 5_000_000_000L;

    private static final class Copy {
        /// Null while it is being loaded.
        volatile @Nullable WeakReference<Graph> loaded;
        /// Null once only its users keep it.
        volatile @Nullable Graph kept;

        volatile long askedNs;
    }

    private final Function<JobVersion, Graph> store;
    private final LongSupplier clockNs;
    private final Map<JobVersion, Copy> copies = new ConcurrentHashMap<>();

    /// @param store loads a version anew
    BackgroundVersions(Function<JobVersion, Graph> store, LongSupplier clockNs) {
        this.store = store;
        this.clockNs = clockNs;
    }

    @Override
    public @Nullable Graph find(JobVersion version) {
        // Lanes differ in its time, which does not concern its code.
        JobVersion key = version.notBefore(Long.MAX_VALUE);
        Copy copy = copies.computeIfAbsent(key, this::start);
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

    /// Each heartbeat asks for it, so it also lets go of the others.
    @Override
    public Graph latestOr(Graph first) {
        Copy latest = copies.entrySet().stream()
                .filter(each -> each.getValue().kept != null)
                .max(Comparator.comparingInt(each -> each.getKey().number()))
                .map(Map.Entry::getValue)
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
        // The calling thread may have a job's context class loader.
        Thread.ofPlatform()
                .inheritInheritableThreadLocals(false)
                .name("version-loader")
                .daemon()
                .start(() -> {
                    Graph graph = load(version);
                    copy.askedNs = clockNs.getAsLong();
                    copy.kept = graph;
                    copy.loaded = new WeakReference<>(graph);
                });
        return copy;
    }

    private Graph load(JobVersion version) {
        for (String told = ""; ; Retries.pause()) {
            try {
                return store.apply(version);
            } catch (RuntimeException | LinkageError e) {
                if (!told.equals(e.toString())) {
                    told = e.toString();
                    LOG.warn("Still trying to load the job's version {}: {}", version.number(), told);
                }
            }
        }
    }
}
