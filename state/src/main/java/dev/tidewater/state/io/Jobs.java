package dev.tidewater.state.io;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.state.StoreUse;
import dev.tidewater.state.io.Scheduler.Pool;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Runs one writer's background jobs, retries those that meet an I/O error, and carries results to the event thread.
public final class Jobs {
    /// What a step returns when its job is over.
    public static final long DONE = -1;

    private static final Logger LOG = LoggerFactory.getLogger(Jobs.class);
    private static final long FIRST_RETRY_NS = 20_000_000;
    private static final long LAST_RETRY_NS = 1_000_000_000;
    private static final int RESULTS_PER_SLICE = 256;

    public interface Job {
        /// Does some work, and returns the nanoseconds until the next step, or [#DONE]. A step that throws
        /// [IOException] is repeated, and the message is the writer's trouble until then.
        long step() throws IOException;

        /// Called in place of the next step once the writer is closed.
        default void abandon() {}
    }

    /// A job whose steps wait for their turns in the [StoreQueue].
    public interface StoreJob extends Job {
        /// What [#nextBytes] returns before a step that does not need the store.
        long LOCAL = -1;

        /// It may change, and must take no lock.
        StoreUse use();

        /// About how much the next step reads or writes.
        long nextBytes();
    }

    /// Ends a step that finds its writer closed.
    public static final class ClosedException extends RuntimeException {}

    /// Where a job's steps run.
    private interface Route {
        void send(long delayNs, Runnable step);
    }

    private record Result(int weight, Runnable action) {}

    public final Clock clock;

    private final Scheduler scheduler;
    private final StoreQueue store;
    private final RandomGenerator random;
    private final Runnable wakeup;
    private final Queue<Result> results = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean woken = new AtomicBoolean();
    private final Map<Job, String> troubles = new LinkedHashMap<>();
    private volatile @Nullable String trouble;
    private volatile boolean closed;

    public Jobs(Scheduler scheduler, StoreQueue store, Clock clock, RandomGenerator random, Runnable wakeup) {
        this.store = store;
        this.random = random;
        this.scheduler = scheduler;
        this.clock = clock;
        this.wakeup = wakeup;
    }

    public void start(Pool pool, Job job) {
        enter((delayNs, step) -> scheduler.schedule(pool, delayNs, step), job, 0, 0);
    }

    /// Starts a job whose steps are all alike to the store.
    public void start(StoreUse use, long bytes, Job job) {
        enter((delayNs, step) -> submit(delayNs, () -> use, bytes, step), job, 0, 0);
    }

    public void start(StoreJob job) {
        enter(
                (delayNs, step) -> {
                    long bytes = job.nextBytes();
                    if (bytes == StoreJob.LOCAL) {
                        scheduler.schedule(Pool.TRANSFER, delayNs, step);
                    } else {
                        submit(delayNs, job::use, bytes, step);
                    }
                },
                job,
                0,
                0);
    }

    /// Has the event thread run `result`.
    public void post(Runnable result) {
        post(1, result);
    }

    /// The same for a result that is as much work as `weight` small ones.
    public void post(int weight, Runnable result) {
        results.add(new Result(weight, result));
        wake();
    }

    public void wake() {
        if (!closed && !woken.getAndSet(true)) {
            wakeup.run();
        }
    }

    /// Runs some posted results on the event thread, and returns whether there were any.
    public boolean takeResults() {
        if (woken.get()) {
            woken.set(false);
        }
        int taken = 0;
        for (Result result; taken < RESULTS_PER_SLICE && (result = results.poll()) != null; taken += result.weight()) {
            result.action().run();
        }
        return taken > 0;
    }

    public @Nullable String trouble() {
        return trouble;
    }

    public boolean isClosed() {
        return closed;
    }

    /// Ends all jobs before their next steps, and runs `cleanUp` on a flusher's thread.
    public void close(Runnable cleanUp) {
        closed = true;
        scheduler.schedule(Pool.FLUSH, 0, cleanUp);
    }

    private void submit(long delayNs, Supplier<StoreUse> use, long bytes, Runnable step) {
        if (delayNs == 0) {
            store.submit(use, bytes, step);
        } else {
            scheduler.schedule(Pool.STORE, delayNs, () -> store.submit(use, bytes, step));
        }
    }

    private void enter(Route route, Job job, long delayNs, long backOffNs) {
        route.send(delayNs, () -> run(route, job, backOffNs));
    }

    private void run(Route route, Job job, long backOffNs) {
        try {
            if (closed) {
                job.abandon();
                return;
            }
            long delayNs = job.step();
            if (backOffNs > 0) {
                report(job, null);
            }
            if (delayNs != DONE) {
                enter(route, job, delayNs, 0);
            }
        } catch (IOException e) {
            if (!(e instanceof ReleasedException)) {
                report(job, e.getMessage());
            }
            long nextNs = Math.clamp(backOffNs * 2, FIRST_RETRY_NS, LAST_RETRY_NS);
            enter(route, job, jittered(nextNs), nextNs);
        } catch (ClosedException e) {
            job.abandon();
        } catch (RuntimeException | Error e) {
            // Nothing is known about the state now, so the writer must stop.
            post(() -> {
                throw new IllegalStateException("background work on state failed", e);
            });
        }
    }

    /// Jobs that failed together, in this process or in hundreds, must not all come back together.
    private synchronized long jittered(long waitNs) {
        return random.nextLong(waitNs / 2, waitNs);
    }

    private synchronized void report(Job job, @Nullable String message) {
        if (message == null) {
            troubles.remove(job);
        } else {
            if (troubles.isEmpty()) {
                LOG.warn("State has to wait: {}", message);
            }
            troubles.put(job, message);
        }
        trouble = troubles.values().stream().findFirst().orElse(null);
    }
}
