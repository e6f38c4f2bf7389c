package dev.tidewater.node.worker;

import dev.tidewater.core.ledger.Share;
import dev.tidewater.core.savepoint.Exporter;
import dev.tidewater.node.Waits;
import dev.tidewater.state.io.SystemClock;
import dev.tidewater.state.savepoint.CheckpointExport;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Writes a worker's shares of savepoints, on one thread that gives way to all others and rests as long as
/// it computes. Its readers give way too. A final savepoint gets neither, since output has stopped and waits for it.
final class BackgroundExporter implements Exporter {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundExporter.class);

    /// With the pauses between them, they outlast a store that is away for a minute.
    private static final int MOST_TRIES = 7;
    private static final Duration FIRST_PAUSE = Duration.ofSeconds(1);
    /// Shorter stretches of work are not worth a rest.
    private static final Duration STRETCH = Duration.ofMillis(2);

    private final CheckpointStore store;
    private final Function<String, CheckpointStore> places;
    private final LongSupplier threadNs;
    private final Consumer<Duration> rest;

    /// They are two, since a thread without privileges cannot raise its priority again.
    private final Executor yielding = threads(1, "savepoint-export", Thread.MIN_PRIORITY);

    private final Executor urgent = threads(1, "savepoint-final", Thread.NORM_PRIORITY);

    /// @param places gives a savepoint's, by its URL
    BackgroundExporter(CheckpointStore store, Function<String, CheckpointStore> places) {
        this(store, places, new SystemClock()::threadNs, Waits::sleep);
    }

    BackgroundExporter(
            CheckpointStore store,
            Function<String, CheckpointStore> places,
            LongSupplier threadNs,
            Consumer<Duration> rest) {
        this.places = places;
        this.store = store;
        this.threadNs = threadNs;
        this.rest = rest;
    }

    @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on it.
    private static ExecutorService threads(int count, String name, int priority) {
        return Executors.newFixedThreadPool(
                count,
                Thread.ofPlatform()
                        .name(name)
                        .daemon()
                        .inheritInheritableThreadLocals(false)
                        .priority(priority)
                        .factory());
    }

    @Override
    public CompletableFuture<Share> export(Task task) {
        CompletableFuture<Share> result = new CompletableFuture<>();
        (task.isUrgent() ? urgent : yielding).execute(() -> {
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
            Pauses pauses = new Pauses(task, result);
            pauses.run();
            try (CheckpointStore target = places.apply(task.url());
                    ExecutorService readers = threads(
                            CheckpointExport.READERS,
                            "savepoint-read",
                            Thread.currentThread().getPriority())) {
                // All of the state passes through once, and would push out the cells that events need.
                store.avoidPageCache();
                target.avoidPageCache();
                return CheckpointExport.run(store, task, target, readers, pauses);
            } catch (IOException e) {
                if (tries == MOST_TRIES) {
                    throw e;
                }
                LOG.warn("A share of the savepoint {} is written again: {}", task.url(), e.toString());
                Waits.sleep(FIRST_PAUSE.multipliedBy(1L << (tries - 1)));
            }
        }
    }

    /// The pauses of one try. Time spent waiting for a core or for the store earns no rest.
    private final class Pauses implements Runnable {
        private final boolean rests;
        private final CompletableFuture<Share> result;
        private long restedNs = threadNs.getAsLong();

        Pauses(Task task, CompletableFuture<Share> result) {
            this.rests = !task.isUrgent();
            this.result = result;
        }

        @Override
        public void run() {
            if (result.isCancelled()) {
                throw new CancellationException();
            }
            long workedNs = threadNs.getAsLong() - restedNs;
            if (rests && workedNs >= STRETCH.toNanos()) {
                rest.accept(Duration.ofNanos(workedNs));
                restedNs = threadNs.getAsLong();
            }
        }
    }
}
