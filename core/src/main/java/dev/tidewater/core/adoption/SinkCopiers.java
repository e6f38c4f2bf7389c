package dev.tidewater.core.adoption;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.AdoptedSink;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// All that one process copies to one adopted topic.
public final class SinkCopiers implements StagedReaders {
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

    @Override
    public boolean doWork(Set<Partition> wanted) {
        failure = failure != null ? failure : StagedReaders.failureOf(log);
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

    @Override
    public boolean isIdle() {
        return copiers.isEmpty();
    }

    @Override
    public @Nullable String failure() {
        return failure;
    }

    @Override
    public void close() {
        copiers.values().forEach(SinkCopier::close);
    }
}
