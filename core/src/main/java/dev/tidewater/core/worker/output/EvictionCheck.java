package dev.tidewater.core.worker.output;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Partition;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/// Confirms that a writer has not been evicted from a lane, by reading the lane's ledger to its present end. A fence
/// comes only after the eviction.
public final class EvictionCheck {
    private record Question(CompletableFuture<Long> end, CompletableFuture<Void> answer) {}

    private final Log log;
    private final Partition ledger;
    private final List<Question> questions = new ArrayList<>();

    public EvictionCheck(Log log, Partition ledger) {
        this.log = log;
        this.ledger = ledger;
    }

    public CompletableFuture<Void> ask() {
        questions.add(new Question(log.provenEnd(ledger), new CompletableFuture<>()));
        return questions.getLast().answer();
    }

    /// The ledger has been read up to here, and held no eviction.
    public void onRead(long position) {
        for (int i = questions.size() - 1; i >= 0; i--) {
            CompletableFuture<Long> end = questions.get(i).end();
            if (end.isDone() && !end.isCompletedExceptionally() && end.resultNow() <= position) {
                questions.remove(i).answer().complete(null);
            }
        }
    }

    public boolean isIdle() {
        return questions.isEmpty();
    }

    /// Asks again where the log has refused.
    public void retry() {
        questions.replaceAll(question -> question.end().isCompletedExceptionally()
                ? new Question(log.provenEnd(ledger), question.answer())
                : question);
    }
}
