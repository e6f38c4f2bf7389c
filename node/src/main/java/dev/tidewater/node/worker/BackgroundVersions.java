package dev.tidewater.node.worker;

import dev.tidewater.api.graph.Graph;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.VersionLoader;
import dev.tidewater.node.Retries;
import dev.tidewater.node.job.VersionStore;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Loads each version that a worker's threads ask for once, on a thread of its own.
final class BackgroundVersions implements VersionLoader {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundVersions.class);

    private final VersionStore store;
    private final Map<JobVersion, CompletableFuture<Graph>> graphs = new ConcurrentHashMap<>();

    BackgroundVersions(VersionStore store) {
        this.store = store;
    }

    @Override
    public @Nullable Graph find(JobVersion version) {
        // Lanes differ in its time, which does not concern its code.
        return graphs.computeIfAbsent(version.notBefore(Long.MAX_VALUE), this::start)
                .getNow(null);
    }

    @Override
    public Graph latestOr(Graph first) {
        return graphs.entrySet().stream()
                .filter(each -> each.getValue().isDone())
                .max(Comparator.comparingInt(each -> each.getKey().number()))
                .map(each -> each.getValue().join())
                .orElse(first);
    }

    private CompletableFuture<Graph> start(JobVersion version) {
        CompletableFuture<Graph> graph = new CompletableFuture<>();
        // The calling thread may have a job's context class loader.
        Thread.ofPlatform()
                .inheritInheritableThreadLocals(false)
                .name("version-loader")
                .daemon()
                .start(() -> graph.complete(load(version)));
        return graph;
    }

    private Graph load(JobVersion version) {
        for (String told = ""; ; Retries.pause()) {
            try {
                return store.graph(version);
            } catch (RuntimeException | LinkageError e) {
                if (!told.equals(e.toString())) {
                    told = e.toString();
                    LOG.warn("Still trying to load the job's version {}: {}", version.number(), told);
                }
            }
        }
    }
}
