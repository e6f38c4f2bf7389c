package dev.tidewater.core.adoption;

import dev.tidewater.core.log.LogGapException;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;

/// Polls the log's answers. A copier treats each refusal alike: it gives way to one with a new log.
final class Answers {
    private Answers() {}

    /// @throws LogGapException with the reason, if it is a refusal
    static boolean hasCome(CompletableFuture<?> answer) {
        if (answer.isCompletedExceptionally()) {
            throw new LogGapException(String.valueOf(answer.exceptionNow().getMessage()));
        }
        return answer.isDone();
    }

    static boolean haveCome(Collection<? extends CompletableFuture<?>> answers) {
        return answers.stream().allMatch(Answers::hasCome);
    }
}
