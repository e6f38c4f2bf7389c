package dev.tidewater.core.worker.output;

import dev.tidewater.core.log.Appender;
import java.util.HashSet;
import java.util.Set;

/// The heap for a writer's unacknowledged output. Its lanes have even shares, so one that is stuck stops no other.
public final class OutputBudget {
    private final long limitBytes;
    private final Set<Outlet> sharing = new HashSet<>();

    public OutputBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /// Limits an outlet to its present share. That of a lane with no bins and no output left goes to the others.
    public void share(Outlet outlet, boolean hasBins) {
        if (hasBins) {
            sharing.add(outlet);
            outlet.setLimit(limitBytes / sharing.size());
        } else if (!outlet.hasBacklogOver(0)) {
            sharing.remove(outlet);
        }
    }

    public long usedBytes() {
        return sharing.stream()
                .flatMap(Outlet::appenders)
                .distinct()
                .mapToLong(Appender::backlogBytes)
                .sum();
    }
}
