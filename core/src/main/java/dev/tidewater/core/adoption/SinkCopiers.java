package dev.tidewater.core.adoption;

import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.AdoptedSink;
import dev.tidewater.core.model.Clock;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// All that one process copies to one adopted topic, as a state machine. It needs a log of its own, so that no fence,
/// refusal or slow broker there touches a lane. After a [#failure], its driver starts another on a new log.
public final class SinkCopiers implements AutoCloseable {
    /// How long its driver may wait for I/O.
    public static final long IDLE_NS = 20_000_000;

    private static final long RETRY_MS = 1_000;

    private final Log log;
    private final AdoptedSink sink;
    private final Clock clock;
    private final @Nullable String lastFailure;
    private final Map<Integer, SinkCopier> copiers = new TreeMap<>();
    private final Set<Partition> guarded = new HashSet<>();
    private @Nullable String failure;
    private long retriedMs;

    /// @param lastFailure that of the one before, which `status` shows if copying gets no further
    public SinkCopiers(Log log, AdoptedSink sink, Clock clock, @Nullable String lastFailure) {
        this.log = log;
        this.sink = sink;
        this.clock = clock;
        this.lastFailure = lastFailure;
        this.retriedMs = clock.nowMs();
    }

    /// Does a bounded amount of work, and returns whether there may be more to do at once.
    ///
    /// @param wanted the staged partitions, of any sinks, that this process should copy
    public boolean doWork(Set<Partition> wanted) {
        failure = failure != null ? failure : failureOfLog();
        if (failure != null) {
            return false;
        }
        for (int index = 0; index < sink.partitions(); index++) {
            if (!copiers.containsKey(index) && wanted.contains(sink.staged(index))) {
                copiers.put(index, new SinkCopier(log, sink, index, this::appenderOf, lastFailure, clock.nowMs()));
            }
        }
        try {
            return giveTurns(wanted, clock.nowMs());
        } catch (LogGapException e) {
            failure = String.valueOf(e.getMessage());
            return false;
        }
    }

    private @Nullable String failureOfLog() {
        var losses = log.landmarks().losses();
        return losses.isEmpty() ? log.failure() : losses.getFirst().lossText();
    }

    private boolean giveTurns(Set<Partition> wanted, long nowMs) {
        if (nowMs - retriedMs >= RETRY_MS) {
            retriedMs = nowMs;
            copiers.values().forEach(SinkCopier::retryConfirmations);
        }
        boolean worked = false;
        for (var all = copiers.entrySet().iterator(); all.hasNext(); ) {
            Map.Entry<Integer, SinkCopier> each = all.next();
            worked |= each.getValue().doWork(wanted.contains(sink.staged(each.getKey())), nowMs);
            if (each.getValue().hasEnded()) {
                each.getValue().close();
                all.remove();
            }
        }
        return worked;
    }

    private Appender appenderOf(Partition target) {
        Appender appender = log.appender(target);
        if (guarded.add(target)) {
            appender.guard(() -> CompletableFuture.allOf(
                    copiers.values().stream().map(SinkCopier::confirm).toArray(CompletableFuture<?>[]::new)));
        }
        return appender;
    }

    /// Whether it holds no partition, and is claiming none.
    public boolean isIdle() {
        return copiers.isEmpty();
    }

    /// Why it has stopped for good, or null. Its log must then send nothing more.
    public @Nullable String failure() {
        return failure;
    }

    @Override
    public void close() {
        copiers.values().forEach(SinkCopier::close);
    }
}
