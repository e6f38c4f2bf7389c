package dev.tidewater.node.coordinator;

import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.node.Retries;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.http.Standing;
import dev.tidewater.node.http.Unavailable;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Drives the [Coordinator] on one thread, and is every other thread's way to it.
final class CoordinatorLoop {
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorLoop.class);
    private static final int WAITING_CALLS = 256;
    private static final Duration CALL_TIME = Duration.ofSeconds(30);

    private final Inbox<WorkerMessage> inbox = new Inbox<>();
    private final Queue<Consumer<Coordinator>> calls = new ArrayBlockingQueue<>(WAITING_CALLS);
    private volatile Standing standing = Standing.STANDS_BY;
    private volatile boolean knowsLeader;
    private volatile long logStalledMs;

    /// Runs until the job has a later wiring, replacing a coordinator whose log has failed.
    void run(KafkaConfig kafka, Function<Log, Coordinator> withLog) {
        while (true) {
            try (KafkaLog opened = Retries.untilKafkaAnswers(kafka, KafkaLog::open);
                    Coordinator coordinator = withLog.apply(opened)) {
                inbox.waitOn(opened);
                drive(opened, coordinator);
                inbox.waitOn(null);
                standing = Standing.STANDS_BY;
                knowsLeader = false;
                LOG.warn("Starting afresh: {}", coordinator.failure());
                if (coordinator.isOutgrown()) {
                    return;
                }
            } catch (RefusedException e) {
                throw new UserError(String.valueOf(e.getMessage()), e);
            }
            Retries.pause();
        }
    }

    private void drive(KafkaLog opened, Coordinator coordinator) {
        while (coordinator.failure() == null) {
            Waits.heedInterrupt();
            boolean worked = inbox.take(coordinator::onMessage);
            Consumer<Coordinator> call = calls.poll();
            if (call != null) {
                call.accept(coordinator);
            }
            worked |= coordinator.doWork();
            standing = standingOf(coordinator);
            knowsLeader = coordinator.leader() != null;
            logStalledMs = opened.stalledMs();
            opened.poll(worked || call != null ? 0 : coordinator.idleNs());
        }
    }

    private static Standing standingOf(Coordinator coordinator) {
        if (!coordinator.isLeader()) {
            return Standing.STANDS_BY;
        }
        return coordinator.isInDoubt() ? Standing.IN_DOUBT : Standing.LEADS;
    }

    Standing standing() {
        return standing;
    }

    boolean leads() {
        return standing == Standing.LEADS;
    }

    boolean knowsLeader() {
        return knowsLeader;
    }

    long logStalledMs() {
        return logStalledMs;
    }

    void deliver(WorkerMessage message) {
        inbox.deliver(message);
    }

    <T> T view(Function<Coordinator, T> view) {
        return command(coordinator -> CompletableFuture.completedFuture(view.apply(coordinator)));
    }

    /// Runs a command on the loop's thread, and waits for its outcome.
    <T> T command(Function<Coordinator, CompletableFuture<T>> command) {
        CompletableFuture<T> outcome =
                new CompletableFuture<T>().orTimeout(CALL_TIME.toMillis(), TimeUnit.MILLISECONDS);
        if (!calls.offer(coordinator -> start(coordinator, command, outcome))) {
            throw new Unavailable("The coordinator has too many calls waiting. Try again.");
        }
        inbox.wake();
        try {
            return outcome.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof TimeoutException) {
                throw new Unavailable(
                        "The coordinator could not finish the call in time, though it may yet. Check Kafka.", e);
            }
            throw e.getCause() instanceof RefusedException refused ? refused : e;
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes are passed on.
    private static <T> void start(
            Coordinator coordinator,
            Function<Coordinator, CompletableFuture<T>> command,
            CompletableFuture<T> outcome) {
        try {
            if (!outcome.isDone()) {
                command.apply(coordinator).thenAccept(outcome::complete).exceptionally(failure -> {
                    outcome.completeExceptionally(failure);
                    return null;
                });
            }
        } catch (RefusedException e) {
            outcome.completeExceptionally(e);
        }
    }
}
