package dev.tidewater.node.worker;

import dev.tidewater.core.savepoint.Exporter;
import dev.tidewater.core.savepoint.Share;
import dev.tidewater.node.Waits;
import dev.tidewater.state.savepoint.CheckpointExport;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Writes a worker's shares of savepoints, on one thread that gives way to all others and rests as long as it works.
final class BackgroundExporter implements Exporter {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundExporter.class);

    /// With the pauses between them, they outlast a store that is away for a minute.
    private static final int MOST_TRIES = 7;
    private static final Duration FIRST_PAUSE = Duration.ofSeconds(1);
    /// Shorter stretches of work are not worth a rest.
    private static final Duration STRETCH = Duration.ofMillis(2);

    private final CheckpointStore store;
    private final Function<String, CheckpointStore> places;

    @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on it.
    private final Executor thread = Executors.newSingleThreadExecutor(Thread.ofPlatform()
            .name("savepoint-export")
            .daemon()
            .inheritInheritableThreadLocals(false)
            .priority(Thread.MIN_PRIORITY)
            .factory());

    private long restedNs;

    /// @param places gives a savepoint's, by its URL
    BackgroundExporter(CheckpointStore store, Function<String, CheckpointStore> places) {
        this.places = places;
        this.store = store;
    }

    @Override
    public CompletableFuture<Share> export(Task task) {
        CompletableFuture<Share> result = new CompletableFuture<>();
        thread.execute(() -> {
            try {
                result.complete(write(task, result));
            } catch (IOException e) {
                result.completeExceptionally(new IOException(
                        "cannot copy from %s to %s, which every worker has to reach: %s"
                                .formatted(store, task.url(), e),
                        e));
            } catch (RuntimeException | OutOfMemoryError e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    private Share write(Task task, CompletableFuture<Share> result) throws IOException {
        for (int tries = 1; ; tries++) {
            restedNs = System.nanoTime();
            pause(result);
            try (CheckpointStore target = places.apply(task.url())) {
                // All of the state passes through once, and would push out the cells that events need.
                store.avoidPageCache();
                target.avoidPageCache();
                return CheckpointExport.run(store, task, target, () -> pause(result));
            } catch (IOException e) {
                if (tries == MOST_TRIES) {
                    throw e;
                }
                LOG.warn("A share of the savepoint {} is written again: {}", task.url(), e.toString());
                Waits.sleep(FIRST_PAUSE.multipliedBy(1L << (tries - 1)));
            }
        }
    }

    private void pause(CompletableFuture<Share> result) {
        if (result.isCancelled()) {
            throw new CancellationException();
        }
        long workedNs = System.nanoTime() - restedNs;
        if (workedNs >= STRETCH.toNanos()) {
            Waits.sleep(Duration.ofNanos(workedNs));
            restedNs = System.nanoTime();
        }
    }
}
