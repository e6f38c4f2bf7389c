package dev.tidewater.core.log;

import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Asks for a partition's end until it is told. A refusal may pass, as when an operator replaces the ACLs.
public final class EndQuery {
    private static final Logger LOG = LoggerFactory.getLogger(EndQuery.class);

    private final Log log;
    private final Partition partition;
    private CompletableFuture<Long> answer;
    private boolean hasWarned;

    public EndQuery(Log log, Partition partition) {
        this.log = log;
        this.partition = partition;
        answer = log.endOffset(partition);
    }

    /// Whether [#offset] is known.
    ///
    /// @throws LogGapException if the partition is gone
    public boolean isAnswered() {
        if (!answer.isCompletedExceptionally()) {
            return answer.isDone();
        }
        if (answer.exceptionNow() instanceof LogGapException gap) {
            throw gap;
        }
        if (!hasWarned) {
            hasWarned = true;
            LOG.warn(
                    "Waiting for the end of {}: {}",
                    partition,
                    answer.exceptionNow().getMessage());
        }
        answer = log.endOffset(partition);
        return false;
    }

    public long offset() {
        return answer.resultNow();
    }
}
