package dev.tidewater.node.coordinator;

import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.coordinator.view.ErasureView;
import dev.tidewater.core.model.Erasure;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.savepoint.SavepointRun;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.job.ErasureNotes;
import dev.tidewater.node.job.VersionStore;
import dev.tidewater.state.savepoint.SavepointWriter;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Writes the leader's [ErasureNotes]. A place that is away is tried again, for as long as the job knows of it.
final class ErasureNotesWriter {
    private static final Logger LOG = LoggerFactory.getLogger(ErasureNotesWriter.class);

    private static final long RETRY_NS = 60_000_000_000L;

    /// All that decides which notes are due.
    private record Seen(int erasedThrough, List<SavepointRun> savepoints) {}

    private final Cluster cluster;
    private final VersionStore versions;
    private final CoordinatorLoop loop;

    /// By URL, the last version whose erasure has been noted there.
    private final Map<String, Integer> noted = new HashMap<>();

    private final Map<String, Long> failedNs = new HashMap<>();

    private Seen seen = new Seen(0, List.of());

    ErasureNotesWriter(Cluster cluster, VersionStore versions, CoordinatorLoop loop) {
        this.cluster = cluster;
        this.versions = versions;
        this.loop = loop;
    }

    void catchUp() {
        List<JobVersion> all = loop.view(Coordinator::upgrades);
        Seen now = new Seen(
                JobVersion.newestOf(all).erasedThrough(),
                loop.view(leader -> leader.savepoints().view().runs()));
        if (now.erasedThrough() == 0 || (now.equals(seen) && failedNs.isEmpty())) {
            return;
        }
        for (ErasureView erasure : loop.view(Coordinator::erasures)) {
            if (erasure.version() > now.erasedThrough()) {
                break;
            }
            Erasure.Ref ref = all.get(erasure.version() - JobVersion.FIRST - 1)
                    .ownErasure()
                    .orElseThrow();
            note(ref, cluster.job().store(cluster.config()), false);
            erasure.savepoints().forEach(url -> note(ref, url, true));
        }
        seen = now;
    }

    private void note(Erasure.Ref ref, String url, boolean isSavepoint) {
        Long lastFailedNs = failedNs.get(url);
        if (noted.getOrDefault(url, 0) >= ref.version()
                || (lastFailedNs != null && System.nanoTime() - lastFailedNs < RETRY_NS)) {
            return;
        }
        try (CheckpointStore place = CheckpointStore.attach(url)) {
            if (!isSavepoint || SavepointWriter.hasBegunIn(place)) {
                ErasureNotes.put(place, cluster.job().id(), versions.erasure(ref));
            }
            noted.put(url, ref.version());
            failedNs.remove(url);
        } catch (IOException | IllegalArgumentException e) {
            if (failedNs.put(url, System.nanoTime()) == null) {
                LOG.warn("The erasure of version {} cannot be noted in {}: {}", ref.version(), url, e.toString());
            }
        }
    }
}
