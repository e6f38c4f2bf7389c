package dev.tidewater.node.coordinator;

import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.coordinator.RefusedException;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.node.Retries;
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
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Drives the [Coordinator] on one thread, and is every other thread's way to it.
final class CoordinatorLoop {
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorLoop.class);
    private static final int INBOX_MESSAGES = 1 << 15;
    private static final int MESSAGES_PER_TURN = 256;
    private static final int WAITING_CALLS = 256;
    private static final Duration CALL_TIME = Duration.ofSeconds(30);

    private final Queue<WorkerMessage> inbox = new ArrayBlockingQueue<>(INBOX_MESSAGES);
    private final Queue<Consumer<Coordinator>> calls = new ArrayBlockingQueue<>(WAITING_CALLS);
    private volatile @Nullable KafkaLog log;
    private volatile boolean leads;
    private volatile boolean knowsLeader;
    private volatile long logStalledMs;

    /// Runs until the process ends, replacing a coordinator whose log has failed.
    void run(KafkaConfig kafka, Function<Log, Coordinator> withLog) {
        while (true) {
            try (KafkaLog opened = Retries.untilKafkaAnswers(() -> KafkaLog.open(kafka));
                    Coordinator coordinator = withLog.apply(opened)) {
                log = opened;
                drive(opened, coordinator);
                log = null;
                leads = false;
                knowsLeader = false;
                LOG.warn("Starting afresh: {}", coordinator.failure());
            }
            Retries.pause();
        }
    }

    private void drive(KafkaLog opened, Coordinator coordinator) {
        while (coordinator.failure() == null) {
            boolean worked = takeMessages(coordinator);
            Consumer<Coordinator> call = calls.poll();
            if (call != null) {
                call.accept(coordinator);
            }
            worked |= coordinator.doWork();
            leads = coordinator.isLeader();
            knowsLeader = coordinator.leader() != null;
            logStalledMs = opened.stalledMs();
            opened.poll(worked || call != null ? 0 : coordinator.idleNs());
        }
    }

    private boolean takeMessages(Coordinator coordinator) {
        for (int taken = 0; taken < MESSAGES_PER_TURN; taken++) {
            WorkerMessage message = inbox.poll();
            if (message == null) {
                return taken > 0;
            }
            coordinator.onMessage(message);
        }
        return true;
    }

    boolean leads() {
        return leads;
    }

    boolean knowsLeader() {
        return knowsLeader;
    }

    long logStalledMs() {
        return logStalledMs;
    }

    /// Never blocks. When the loop is behind, the oldest messages are the ones that are lost.
    void deliver(WorkerMessage message) {
        while (!inbox.offer(message)) {
            inbox.poll();
        }
        wake();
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
        wake();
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

    private void wake() {
        KafkaLog current = log;
        if (current != null) {
            current.wakeup();
        }
    }
}
