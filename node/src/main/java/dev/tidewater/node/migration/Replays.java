package dev.tidewater.node.migration;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.VersionLoader;
import dev.tidewater.core.worker.TrialReplay;
import dev.tidewater.internal.graph.JobEnvironment;
import dev.tidewater.internal.guard.Limits;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.local.Directory;
import dev.tidewater.state.Backend;
import dev.tidewater.state.StateHost;
import dev.tidewater.state.io.SystemClock;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Drives a [TrialReplay] of each of a job's lanes in turn, with a cache of its own in a temporary folder.
record Replays(KafkaLog log, Layout layout, VersionLoader versions, Map<LaneId, LaneLedger> ledgers, Logbook logbook) {
    private static final long CACHE_BYTES = 256 << 20;
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration POLL = Duration.ofMillis(5);

    /// Runs the job's code on a stack as large as a worker's.
    ///
    /// @param outcome is asked of each lane's replay until it is not null
    <T> Map<LaneId, T> run(String jobId, CheckpointStore store, Function<TrialReplay, @Nullable T> outcome) {
        try {
            return CompletableFuture.supplyAsync(
                            () -> this.<T>runHere(jobId, store, outcome),
                            Thread.ofPlatform().stackSize(Limits.USUAL.stackBytes())::start)
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private <T> Map<LaneId, T> runHere(
            String jobId, CheckpointStore store, Function<TrialReplay, @Nullable T> outcome) {
        try {
            Map<LaneId, T> all = new TreeMap<>();
            for (LaneId lane : layout.lanes()) {
                if (layout.stage(lane.stage()).kind() != Stage.Kind.BRIDGE) {
                    all.put(lane, replay(jobId, store, lane, outcome));
                }
            }
            return all;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private <T> T replay(String jobId, CheckpointStore store, LaneId lane, Function<TrialReplay, @Nullable T> outcome)
            throws IOException {
        Path cache = Files.createTempDirectory("tidewater-migrate");
        try (StateHost host = StateHost.open(jobId, cache, store, CACHE_BYTES, CACHE_BYTES);
                Backend state = host.backend(log.producerId(), log::wakeup);
                TrialReplay replay = new TrialReplay(
                        log,
                        layout,
                        versions,
                        lane,
                        requireNonNull(ledgers.get(lane)),
                        logbook,
                        state,
                        new SystemClock())) {
            return finish(replay, lane, outcome);
        } finally {
            Directory.delete(cache);
        }
    }

    private <T> T finish(TrialReplay replay, LaneId lane, Function<TrialReplay, @Nullable T> outcome) {
        long progress = -1;
        long lookNs = System.nanoTime();
        T result;
        while ((result = outcome.apply(replay)) == null) {
            boolean worked = replay.doWork();
            JobEnvironment.switchTo(Replays.class.getClassLoader());
            log.poll(worked ? 0 : POLL.toNanos());
            if (System.nanoTime() - lookNs >= 0) {
                if (replay.progress() == progress) {
                    throw new UserError(
                            "The replay of lane %s stands still, so nothing has changed. Check Kafka and the store, and see that the job runs, under the release that last ran it, with no problem in `status`. %s"
                                    .formatted(lane, String.join("; ", replay.problems())));
                }
                progress = replay.progress();
                lookNs = System.nanoTime() + PATIENCE.toNanos();
            }
        }
        return result;
    }
}
