package dev.tidewater.core.worker.cursor;

import dev.tidewater.core.input.LaneInput;
import dev.tidewater.core.ledger.Announcements;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.internal.graph.Graph;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The later versions of the job that a cursor has met in its lane, or took from its checkpoint.
final class Upgrades {
    final Announcements announcements;

    private final WriterContext context;
    private final LaneInput input;
    /// Numbers and times both ascend.
    private final List<JobVersion> versions;
    /// The first version that the runner lacks. The lane's time must not reach it.
    private @Nullable JobVersion missing;

    private boolean isWaiting;
    private long erasureMs = Long.MAX_VALUE;
    private int knownToExchanges = JobVersion.FIRST;
    private int oldestNeeded = JobVersion.FIRST;

    Upgrades(WriterContext context, LaneInput input, List<JobVersion> known) {
        this.context = context;
        this.input = input;
        this.announcements = new Announcements(input.rewinds());
        this.versions = new ArrayList<>(known);
        load();
    }

    /// Takes in a version with this lane's time for it. It replaces those that would not have begun by then.
    void add(JobVersion version) {
        if (versions.isEmpty() || versions.getLast().number() < version.number()) {
            versions.removeIf(earlier -> earlier.fromMs() >= version.fromMs());
            versions.add(version);
            load();
        }
    }

    /// Takes in what a cursor at the same place knows, which may have begun the next record.
    void absorb(Upgrades other) {
        other.versions.forEach(this::add);
    }

    /// Whether the runner has the code for everything up to and including a time.
    boolean isLoadedThrough(long timeMs) {
        if (missing == null) {
            return true;
        }
        load();
        isWaiting = missing != null && missing.fromMs() <= timeMs;
        return !isWaiting;
    }

    private void load() {
        missing = null;
        isWaiting = false;
        for (JobVersion version : versions) {
            if (version.number() >= oldestNeeded && !input.runner.hasVersion(version.number())) {
                Graph graph = context.versions().find(version);
                // A writer that lacks the version's sinks or stages is about to read that in its ledger.
                if (graph != null && context.layout().graph().wiring().covers(graph)) {
                    input.runner.addVersion(version, context.layout().of(version, graph), graph);
                } else if (missing == null) {
                    missing = version;
                }
            }
        }
    }

    /// Notes that the runner has dropped the versions before this one, which the cursor has left behind.
    void onDroppedBefore(int number) {
        oldestNeeded = Math.max(oldestNeeded, number);
        load();
    }

    /// Notes that every exchange has a version. The leader then needs this lane's time for no earlier one.
    void onKnownToExchanges(int number) {
        knownToExchanges = Math.max(knownToExchanges, number);
    }

    /// The version in force at a time, unless it is the first, those after it, and those that an exchange may lack.
    List<JobVersion> from(long timeMs) {
        int oldest = Math.min(at(timeMs).number(), knownToExchanges + 1);
        return versions.stream().filter(version -> version.number() >= oldest).toList();
    }

    /// The version in force at a time that is no earlier than the cursor's start.
    JobVersion at(long timeMs) {
        return JobVersion.newestOf(
                versions.stream().filter(version -> version.fromMs() <= timeMs).toList());
    }

    /// The time of the next erasure, or [Long#MAX_VALUE]. Nothing of that time may run before it.
    long erasureMs() {
        return erasureMs;
    }

    /// Has the cursor await the first version with a later erasure than that of a version. Returns it, or null.
    @Nullable
    JobVersion awaitErasureAfter(int number) {
        JobVersion first = versions.stream()
                .filter(version -> version.erasedThrough() > number)
                .findFirst()
                .orElse(null);
        erasureMs = first == null ? Long.MAX_VALUE : first.fromMs();
        return first;
    }

    /// Why the cursor stands still, or null.
    @Nullable
    String problem() {
        return isWaiting && missing != null
                ? "waiting for version " + missing.number() + " of the job to be loaded from the store"
                : null;
    }
}
