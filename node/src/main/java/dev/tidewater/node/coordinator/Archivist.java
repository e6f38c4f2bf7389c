package dev.tidewater.node.coordinator;

import dev.tidewater.core.coordinator.savepoints.Chore;
import dev.tidewater.core.coordinator.view.SavepointsView;
import dev.tidewater.core.ledger.SaveOrder;
import dev.tidewater.core.model.SavepointSchedule;
import dev.tidewater.core.savepoint.SavepointRun;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.Retries;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.job.SavepointSeal;
import dev.tidewater.node.job.VersionStore;
import dev.tidewater.state.savepoint.SavepointException;
import dev.tidewater.state.savepoint.SavepointWriter;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.state.store.PatientStore;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Does the leader's work on savepoints' files. No state passes through it.
final class Archivist implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(Archivist.class);

    private static final Duration POLL = Duration.ofMillis(250);

    private static final int POLLS_PER_NOTING = 8;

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
        ErasureNotesWriter notesWriter = new ErasureNotesWriter(cluster, versions, loop);
        for (long poll = 0; ; poll++) {
            Waits.sleep(POLL);
            try {
                if (loop.leads()) {
                    loop.view(leader -> leader.savepoints().chore()).ifPresent(this::attempt);
                    if (poll % POLLS_PER_NOTING == 0) {
                        notesWriter.catchUp();
                    }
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

    private @Nullable String failureOf(Chore chore) {
        String url = chore.run().url();
        try {
            switch (chore) {
                case Chore.Claim _ -> claim(url);
                case Chore.Seal seal -> seal(seal);
                case Chore.Delete _ -> retire(chore.run());
            }
            return null;
        } catch (SavepointException | UserError e) {
            return e.getMessage();
        } catch (IOException | RuntimeException e) {
            return "the leader cannot write to " + url + ": " + e;
        }
    }

    private void claim(String url) throws IOException {
        try (CheckpointStore place =
                url.startsWith(SaveOrder.RESIZE) ? cluster.placeOf(url) : CheckpointStore.open(url)) {
            own().claim(new PatientStore(place));
        }
    }

    private void seal(Chore.Seal seal) throws IOException {
        try (CheckpointStore place = cluster.placeOf(seal.run().url());
                Topics topics = Topics.open(cluster.kafka())) {
            SavepointWriter writer = new SavepointWriter(place, cluster.job().id());
            new SavepointSeal(
                            topics,
                            cluster.layout(),
                            versions,
                            loop.view(leader -> leader.needs().setBacks()),
                            loop.view(leader -> leader.savepoints().view()).schedule())
                    .put(writer, seal.job(), seal.landmarks());
        }
    }

    private void retire(SavepointRun old) throws IOException {
        SavepointsView view = loop.view(leader -> leader.savepoints().view());
        SavepointSchedule schedule = view.schedule();
        if (schedule != null) {
            own().retire(old, schedule, view.runs(), cluster.layout().lanes());
        }
    }

    private OwnSavepoints own() {
        String route = cluster.job().store(cluster.config());
        return new OwnSavepoints(cluster.job().id(), route.equals(cluster.job().store()) ? "" : route);
    }
}
