package dev.tidewater.core.worker.output;

import dev.tidewater.core.log.Appender;
import java.util.HashSet;
import java.util.Set;

/// The heap for a writer's unacknowledged output. Its lanes have even shares, so one that is stuck stops no other.
/// Up to half of it is for what [Interceptor]s keep.
public final class OutputBudget {
    private final Set<Outlet> sharing = new HashSet<>();
    private long limitBytes;
    private long keptBytes;

    public OutputBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    public void setLimit(long bytes) {
        limitBytes = bytes;
    }

    /// Limits an outlet to its present share. That of a lane with no bins and no output left goes to the others.
    public void share(Outlet outlet, boolean hasBins) {
        if (hasBins) {
            sharing.add(outlet);
            outlet.setLimit((limitBytes - Math.min(keptBytes, mostKeptBytes())) / sharing.size());
        } else if (!outlet.hasBacklogOver(0)) {
            sharing.remove(outlet);
        }
    }

    /// Takes a negative number for what is no longer kept.
    public void keep(long bytes) {
        keptBytes += bytes;
    }

    public long mostKeptBytes() {
        return limitBytes / 2;
    }

    public boolean mayKeepMore() {
        return keptBytes < mostKeptBytes();
    }

    /// Short of that, so that room can be made before records have to pass an interceptor.
    public boolean isKeepingMuch() {
        return keptBytes > mostKeptBytes() / 8 * 7;
    }

    public long usedBytes() {
        return keptBytes
                + sharing.stream()
                        .flatMap(Outlet::appenders)
                        .distinct()
                        .mapToLong(Appender::backlogBytes)
                        .sum();
    }
}
