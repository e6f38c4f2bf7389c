package dev.tidewater.core.adoption;

import dev.tidewater.core.log.LogGapException;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;

/// Polls the log's answers. [StagedReaders] treat each refusal alike: they give way to others with a new log.
public final class Answers {
    private Answers() {}

    /// Whether it is there.
    ///
    /// @throws LogGapException with the reason, if it is a refusal
    public static boolean hasCome(CompletableFuture<?> answer) {
        if (answer.isCompletedExceptionally()) {
            throw new LogGapException(String.valueOf(answer.exceptionNow().getMessage()));
        }
        return answer.isDone();
    }

    static boolean haveCome(Collection<? extends CompletableFuture<?>> answers) {
        return answers.stream().allMatch(Answers::hasCome);
    }
}
