package dev.tidewater.core.coordinator.planning;

import dev.tidewater.core.coordinator.cluster.ClusterLedger;
import dev.tidewater.core.coordinator.cluster.ClusterRecord;
import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.coordinator.runtime.Background;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Works out plans on another thread. A large one takes so long that the leader would miss its pulse and be deposed.
///
/// They go one at a time, and each is surveyed only when the one before has been read back, so that it counts on that
/// one's steps.
public final class PlanningQueue {
    private static final int MOST_WAITING = 64;

    /// Its `survey` and `finish` run on the leader's thread, and may refuse.
    private static final class Draft<R, T> {
        final Supplier<ClusterSnapshot> survey;
        final Function<ClusterSnapshot, R> work;
        final Function<R, CompletableFuture<T>> finish;
        final CompletableFuture<T> answer = new CompletableFuture<>();

        @Nullable
        CompletableFuture<R> result;

        Draft(
                Supplier<ClusterSnapshot> survey,
                Function<ClusterSnapshot, R> work,
                Function<R, CompletableFuture<T>> finish) {
            this.survey = survey;
            this.work = work;
            this.finish = finish;
        }
    }

    private final ClusterLedger ledger;
    private final Background background;
    private final Deque<Draft<?, ?>> queue = new ArrayDeque<>();

    public PlanningQueue(ClusterLedger ledger, Background background) {
        this.ledger = ledger;
        this.background = background;
    }

    /// Returns what `finish` makes of the work's result.
    <R, T> CompletableFuture<T> add(
            Supplier<ClusterSnapshot> survey,
            Function<ClusterSnapshot, R> work,
            Function<R, CompletableFuture<T>> finish) {
        if (queue.size() >= MOST_WAITING) {
            throw new RefusedException(
                    RefusedException.Kind.INVALID, MOST_WAITING + " plans are being worked out; try again shortly");
        }
        Draft<R, T> draft = new Draft<>(survey, work, finish);
        queue.addLast(draft);
        return draft.answer;
    }

    /// For work that nobody waits for. It is dropped if its survey refuses.
    <R> void start(Supplier<ClusterSnapshot> survey, Function<ClusterSnapshot, R> work, Consumer<R> finish) {
        var _ = add(survey, work, result -> {
            finish.accept(result);
            return CompletableFuture.completedFuture(result);
        });
    }

    /// Whether every plan that has been asked for has been made and read back.
    public boolean isIdle() {
        return queue.isEmpty() && !ledger.hasUnread(ClusterRecord.Planned.class);
    }

    public boolean doWork() {
        if (queue.isEmpty() || ledger.hasUnread(ClusterRecord.Planned.class)) {
            return false;
        }
        try {
            return advance(queue.getFirst());
        } catch (RefusedException refusal) {
            queue.removeFirst().answer.completeExceptionally(refusal);
            return true;
        }
    }

    private <R, T> boolean advance(Draft<R, T> draft) {
        CompletableFuture<R> result = draft.result;
        if (result == null) {
            ClusterSnapshot picture = draft.survey.get();
            CompletableFuture<ClusterSnapshot> start = new CompletableFuture<>();
            draft.result = start.thenApply(draft.work);
            background.run(() -> start.complete(picture));
            return true;
        }
        if (!result.isDone()) {
            return false;
        }
        var _ = draft.finish.apply(result.join()).whenComplete((value, failure) -> {
            if (failure == null) {
                draft.answer.complete(value);
            } else {
                draft.answer.completeExceptionally(failure);
            }
        });
        queue.removeFirst();
        return true;
    }

    public void close() {
        queue.forEach(draft -> draft.answer.completeExceptionally(new RefusedException(
                RefusedException.Kind.NOT_LEADER, "the coordinator stopped leading before it had a plan; try again")));
        queue.clear();
    }
}
