package dev.tidewater.api;

import static java.util.Objects.requireNonNull;

import dev.tidewater.internal.graph.CallLimits;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Predicate;

/// An outside service that takes values of type `V` and answers with `R`, and how to call it. See [KeyedStream#call].
///
/// Each method gives a changed copy.
public final class Service<V, R> {
    /// Makes the calls of one worker. It is exempt from the rules for a job's code, so it may do I/O, block, and
    /// read clocks or the environment.
    @FunctionalInterface
    public interface Client<V, R> {
        /// Makes one attempt, on a virtual thread of its own, while others may be under way. The thread is
        /// interrupted at the time-out. Throwing, or returning null, makes the attempt a failure.
        ///
        /// @param id is the same for every attempt at one call, on any worker, and differs from any other
        ///     call's. Pass it to a service that must not act twice.
        R call(V value, String id) throws Exception;

        /// Called once no attempt is under way, and the worker has had no use for the client for a while.
        default void close() throws Exception {}
    }

    private static final int USUAL_IN_FLIGHT = 100;

    final Codec<R> codec;
    final Callable<? extends Client<V, R>> opener;
    final CallLimits limits;
    final Predicate<Throwable> isWorthRetrying;
    final boolean isOrdered;

    private Service(
            Codec<R> codec,
            Callable<? extends Client<V, R>> opener,
            CallLimits limits,
            Predicate<Throwable> isWorthRetrying,
            boolean isOrdered) {
        this.codec = requireNonNull(codec, "the codec of a service's answers");
        this.opener = requireNonNull(opener, "a service's client");
        this.limits = limits;
        this.isWorthRetrying = requireNonNull(isWorthRetrying, "the test for retries");
        this.isOrdered = isOrdered;
    }

    /// A service with at most 100 calls in flight for each lane, no retries, and each key's results in order.
    ///
    /// @param opener makes a client when a worker first needs one. If it throws, that attempt fails, and the next
    ///     one runs it again.
    /// @param codec stores the answers
    /// @param timeout for each attempt, by the wall clock. Time that a call waits for its turn does not count.
    public static <V, R> Service<V, R> of(Callable<? extends Client<V, R>> opener, Codec<R> codec, Duration timeout) {
        long timeoutMs = Durations.positiveMs("a service's time-out", timeout);
        return new Service<>(codec, opener, new CallLimits(timeoutMs, USUAL_IN_FLIGHT, 0, 0), _ -> true, true);
    }

    /// Lets each lane have so many calls under way, from 1 to 10,000. Further ones wait in Kafka.
    public Service<V, R> inFlight(int calls) {
        CallLimits changed = new CallLimits(limits.timeoutMs(), calls, limits.retries(), limits.firstPauseMs());
        return new Service<>(codec, opener, changed, isWorthRetrying, isOrdered);
    }

    /// Follows an attempt that fails or times out with up to so many more. A call keeps its place in flight
    /// meanwhile.
    ///
    /// @param firstPause the wait before the first retry. Each later one is twice as long, up to 32 times this.
    public Service<V, R> retries(int count, Duration firstPause) {
        long pauseMs = Durations.positiveMs("the pause before a retry", firstPause);
        CallLimits changed = new CallLimits(limits.timeoutMs(), limits.inFlight(), count, pauseMs);
        return new Service<>(codec, opener, changed, isWorthRetrying, isOrdered);
    }

    /// Retries a failure only if what the client threw passes a test. Time-outs are always retried.
    public Service<V, R> retryIf(Predicate<Throwable> test) {
        return new Service<>(codec, opener, limits, test, isOrdered);
    }

    /// Gives each result as soon as it is there, and not after those of its key's earlier values.
    public Service<V, R> unordered() {
        return new Service<>(codec, opener, limits, isWorthRetrying, false);
    }
}
