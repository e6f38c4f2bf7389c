package dev.tidewater.node.coordinator;

import dev.tidewater.core.coordinator.savepoints.Chore;
import dev.tidewater.core.savepoint.SaveOrder;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.Retries;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.job.InputLandmarks;
import dev.tidewater.node.job.SharedTables;
import dev.tidewater.node.job.VersionStore;
import dev.tidewater.state.savepoint.SavepointException;
import dev.tidewater.state.savepoint.SavepointManifest;
import dev.tidewater.state.savepoint.SavepointWriter;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Does the leader's work on savepoints' files. No state passes through it.
final class Archivist implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(Archivist.class);

    private static final Duration POLL = Duration.ofMillis(250);

    private final Cluster cluster;
    private final VersionStore versions;
    private final CoordinatorLoop loop;

    Archivist(Cluster cluster, VersionStore versions, CoordinatorLoop loop) {
        this.cluster = cluster;
        this.versions = versions;
        this.loop = loop;
    }

    @Override
    public void run() {
        while (true) {
            Waits.sleep(POLL);
            try {
                if (loop.leads()) {
                    loop.view(leader -> leader.savepoints().chore()).ifPresent(this::attempt);
                }
            } catch (RuntimeException e) {
                LOG.debug("Savepoints have to wait", e);
            }
        }
    }

    private void attempt(Chore chore) {
        String failure = failureOf(chore);
        var _ = loop.view(leader -> {
            leader.savepoints().onDone(chore, failure);
            return true;
        });
        if (failure != null) {
            LOG.warn("Work on the savepoint {} has failed: {}", chore.run().url(), failure);
            Retries.pause();
        }
    }

    private SavepointManifest completedFromKafka(SavepointWriter writer, SavepointManifest manifest)
            throws IOException {
        try (Topics topics = Topics.open(cluster.kafka())) {
            return new SharedTables(topics, cluster.layout())
                    .addTo(writer, manifest, loop.view(leader -> leader.needs().setBacksMs()))
                    .with(InputLandmarks.of(manifest.job(), topics));
        }
    }

    private @Nullable String failureOf(Chore chore) {
        String url = chore.run().url();
        // A folder that has been deleted already is made again, so that it does not seem to be away.
        try (CheckpointStore place = chore instanceof Chore.Seal || url.startsWith(SaveOrder.RESIZE)
                ? cluster.placeOf(url)
                : CheckpointStore.open(url)) {
            SavepointWriter writer = new SavepointWriter(place, cluster.job().id());
            switch (chore) {
                case Chore.Claim _ -> writer.claim();
                case Chore.Seal seal -> writer.seal(completedFromKafka(writer, versions.copyTo(writer, seal.job())));
                case Chore.Delete _ -> writer.delete(cluster.layout().lanes());
            }
            return null;
        } catch (SavepointException | UserError e) {
            return e.getMessage();
        } catch (IOException | RuntimeException e) {
            return "the leader cannot write to " + url + ": " + e;
        }
    }
}
