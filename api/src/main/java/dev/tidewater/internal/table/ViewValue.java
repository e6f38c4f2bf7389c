package dev.tidewater.internal.table;

import dev.tidewater.internal.graph.JobEnvironment;
import dev.tidewater.internal.guard.Failure;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The value of one view for one version of its table. The first thread that asks computes it.
final class ViewValue<T> {
    /// A thread that has waited so long for another computes the value itself. A function that hangs in the background
    /// thus also hangs in a call that is watched, and is dealt with like any other.
    private static final long PATIENCE_SECONDS = 5;

    private final DeclaredTable<?, ?> table;
    private final @Nullable ViewValue<?> argument;
    private final Supplier<T> function;
    private final ReentrantLock computing = new ReentrantLock();
    private volatile @Nullable T value;

    /// One that every process would have.
    private volatile @Nullable Failure failure;

    ViewValue(DeclaredTable<?, ?> table, @Nullable ViewValue<?> argument, Supplier<T> function) {
        this.table = table;
        this.argument = argument;
        this.function = function;
    }

    T get() {
        T known = value;
        return known != null ? known : computeInTurn();
    }

    private T computeInTurn() {
        boolean hasTurn = awaitTurn();
        try {
            return compute();
        } finally {
            if (hasTurn) {
                computing.unlock();
            }
        }
    }

    private boolean awaitTurn() {
        try {
            return computing.tryLock(PATIENCE_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    private T compute() {
        Failure earlier = failure;
        if (earlier != null) {
            throw (RuntimeException) earlier.thrown();
        }
        T result = value;
        try {
            result = result != null ? result : JobEnvironment.callWith(table.loader(), function);
        } catch (RuntimeException e) {
            failure = Failure.certainOrThrow(e);
            throw e;
        }
        value = result;
        return result;
    }

    /// What the job's owner should know of it, as far as it has been computed.
    Stream<String> flaws() {
        Stream<String> own = value instanceof RowMap<?, ?> rows
                ? Stream.ofNullable(rows.flaw())
                : Optional.ofNullable(failure).stream()
                        .map(each -> "every read of a view of shared table '%s' fails, since its function threw %s"
                                .formatted(table.topic(), each.reason()));
        return argument == null ? own : Stream.concat(argument.flaws(), own);
    }
}
