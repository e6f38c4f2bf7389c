package dev.tidewater.testkit;

import dev.tidewater.internal.guard.Failure;
import dev.tidewater.internal.guard.Guard;
import dev.tidewater.internal.guard.InputId;
import dev.tidewater.internal.guard.Limits;
import dev.tidewater.internal.registry.SchemaAwaited;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Decides which inputs a reference run rejects for what the job's code does with them. It follows a cluster's recorded
/// decisions, and otherwise judges a failure as a worker does. Threads may share it.
public final class Decisions {
    private static final Duration SCHEMA_PATIENCE = Duration.ofSeconds(30);
    private static final Duration SCHEMA_POLL = Duration.ofMillis(5);

    private record Place(int stage, InputId input) {}

    private final Map<Place, String> reasons = new ConcurrentHashMap<>();
    private final Map<Place, Duration> times = new ConcurrentHashMap<>();
    /// Spares nearly all inputs the digest of their cause.
    private final Set<Long> timesMs = ConcurrentHashMap.newKeySet();

    private final @Nullable Consumer<Decisions> catchUp;

    /// For a run that judges by the limits of a worker like this machine.
    public Decisions() {
        this.catchUp = null;
    }

    /// For a run that checks a cluster, whose workers may have got through an input that fails here.
    ///
    /// @param catchUp adds what has been decided by now; it is called when such an input fails
    public Decisions(Consumer<Decisions> catchUp) {
        this.catchUp = catchUp;
    }

    /// Has an input rejected without a call of the job's code.
    public void add(int stage, InputId input, String reason) {
        reasons.put(new Place(stage, input), reason);
        timesMs.add(input.timeMs());
    }

    /// Gives an input as much time as an operator has given it on the cluster.
    public void allow(int stage, InputId input, Duration time) {
        times.put(new Place(stage, input), time);
    }

    /// Makes the call for an input, as often as it takes to judge it. Returns why the input is rejected, or null.
    @Nullable
    String attempt(int stage, long timeMs, byte[] cause, Runnable call) {
        String decided = recorded(stage, timeMs, cause);
        if (decided != null) {
            return decided;
        }
        Guard guard = Guard.ofThisThread();
        Failure failure = Failure.of(runWithSchemas(timeMs, call), guard, call);
        if (failure != null && failure.kind() != Failure.Kind.CERTAIN && catchUp != null) {
            catchUp.accept(this);
            decided = recorded(stage, timeMs, cause);
            if (decided != null) {
                return decided;
            }
            failure = Failure.ofGenerous(
                    times.getOrDefault(new Place(stage, InputId.of(timeMs, cause)), Limits.GENEROUS.time()),
                    guard,
                    call);
        }
        if (failure != null && failure.kind() == Failure.Kind.MACHINE) {
            throw new IllegalStateException("this machine cannot run the job: " + failure.reason(), failure.thrown());
        }
        if (failure != null && failure.kind() == Failure.Kind.STUCK) {
            throw new IllegalStateException(
                    "the input of %s is stuck, which on a cluster parks its bin: %s"
                            .formatted(Instant.ofEpochMilli(timeMs), failure.reason()),
                    failure.thrown());
        }
        return failure == null ? null : failure.reason();
    }

    /// Makes a guarded call, and returns what it threw. A cluster may not have come to a schema yet, so its check waits
    /// for one a while.
    @Nullable
    Throwable runWithSchemas(long timeMs, Runnable call) {
        long startNs = System.nanoTime();
        while (true) {
            Throwable thrown = Guard.ofThisThread().run(call);
            if (thrown == null || !SchemaAwaited.isIn(thrown)) {
                return thrown;
            }
            if (catchUp == null || System.nanoTime() - startNs > SCHEMA_PATIENCE.toNanos()) {
                throw new IllegalStateException(
                        "the input of %s waits, since %s".formatted(Instant.ofEpochMilli(timeMs), thrown.getMessage()),
                        thrown);
            }
            LockSupport.parkNanos(SCHEMA_POLL.toNanos());
        }
    }

    private @Nullable String recorded(int stage, long timeMs, byte[] cause) {
        return timesMs.contains(timeMs) ? reasons.get(new Place(stage, InputId.of(timeMs, cause))) : null;
    }
}
