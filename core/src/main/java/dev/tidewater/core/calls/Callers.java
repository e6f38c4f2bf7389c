package dev.tidewater.core.calls;

import dev.tidewater.core.adoption.StagedReaders;
import dev.tidewater.core.base.Clock;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.CallSite;
import dev.tidewater.internal.graph.Callee;
import dev.tidewater.internal.graph.Graph;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// All of one process's [Caller]s for one call of the job.
public final class Callers implements StagedReaders {
    /// A version of the job, and its function for this call, if it has one.
    private record Code(Graph version, @Nullable Callee callee) {}

    private final Log log;
    private final CallSite site;
    private final Function<Partition, @Nullable Graph> versions;
    private final Attempts attempts;
    private final Clock clock;
    private final Replies replies;
    private final Map<Integer, Caller> callers = new TreeMap<>();
    private @Nullable Code code;
    private @Nullable String failure;

    /// Begins with no partition.
    ///
    /// @param versions gives the version that is in force in the lane of a wanted partition
    public Callers(
            Log log, CallSite site, Function<Partition, @Nullable Graph> versions, Attempts attempts, Clock clock) {
        this.log = log;
        this.site = site;
        this.versions = versions;
        this.attempts = attempts;
        this.clock = clock;
        this.replies = new Replies(log, site.names().answers());
    }

    @Override
    public boolean doWork(Set<Partition> wanted) {
        failure = failure != null ? failure : StagedReaders.failureOf(log);
        boolean worked = false;
        try {
            for (int index = 0; failure == null && index < site.partitions(); index++) {
                Partition requests = site.requests(index);
                worked |= giveTurn(index, wanted.contains(requests) ? versions.apply(requests) : null);
            }
        } catch (LogGapException e) {
            failure = String.valueOf(e.getMessage());
        }
        return worked && failure == null;
    }

    /// @param version null unless the partition is wanted
    private boolean giveTurn(int index, @Nullable Graph version) {
        Caller caller = version == null
                ? callers.get(index)
                : callers.computeIfAbsent(index, _ -> new Caller(log, site, index, replies, attempts, clock));
        if (caller == null) {
            return false;
        }
        boolean worked = caller.doWork(version != null, version == null ? null : calleeIn(version));
        if (version == null && caller.hasEnded()) {
            caller.close();
            callers.remove(index);
        }
        return worked;
    }

    @SuppressWarnings("ReferenceEquality")
    private @Nullable Callee calleeIn(Graph version) {
        if (code == null || code.version() != version) {
            code = new Code(version, Callee.in(version, site.name()).orElse(null));
        }
        return code.callee();
    }

    @Override
    public boolean isIdle() {
        return callers.isEmpty() && replies.barrier().hasPassed();
    }

    @Override
    public @Nullable String failure() {
        return failure;
    }

    @Override
    public void close() {
        callers.values().forEach(Caller::close);
    }
}
