package dev.tidewater.core.coordinator.membership;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.coordinator.runtime.CoordinatorSettings;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// Holds back evictions and placement while the job is not running, until the expected workers have come. Without
/// it, the first worker to start would get every bin, and a coordinator that hears nobody would evict everybody.
/// For the first of those reasons it also waits while writers start again after a loss.
public final class StartupGate {
    /// For how long no new writer must have appeared, since a worker's threads come one by one.
    private static final long SETTLE_MS = 1_000;
    /// For how long after a cold start bins are placed as for one.
    private static final long COLD_MS = 3_000;

    private final CoordinatorSettings settings;
    private final Roster roster;
    private final Clock clock;
    private @Nullable String waitingFor = "the ledgers to be read";
    private long coldStartMs = Member.NEVER;
    /// The most workers that have been present during this wait, and when that last grew. Hundreds of machines take
    /// longer to start than any one of them is worth waiting for.
    private long mostPresent = -1;

    private long grownMs;

    public StartupGate(CoordinatorSettings settings, Roster roster, Clock clock) {
        this.settings = settings;
        this.roster = roster;
        this.clock = clock;
    }

    public boolean isComplete() {
        return waitingFor() == null;
    }

    public @Nullable String waitingFor() {
        return waitingFor == null && roster.awaitsRestarts() ? "workers to start again after a loss" : waitingFor;
    }

    /// Whether the job is just starting, with no owner left from before.
    public boolean isCold() {
        return clock.nowMs() - coldStartMs < COLD_MS;
    }

    public void update() {
        if (roster.isDeaf()) {
            waitingFor = "workers: none is heard";
            mostPresent = -1;
        } else if (waitingFor != null) {
            waitingFor = lacking();
        }
    }

    private @Nullable String lacking() {
        List<Member> owners = roster.members().stream()
                .filter(member -> member.count(LaneShare::tenured) > 0)
                .toList();
        if (owners.stream().anyMatch(roster::isResponsive)) {
            return null;
        }
        long nowMs = clock.nowMs();
        long expected = Math.max(settings.expectedWorkers(), workers(owners));
        long present = workers(roster.responsive());
        if (present > mostPresent) {
            mostPresent = present;
            grownMs = Math.max(roster.lastArrivalMs(), roster.hearingSinceMs());
        }
        if ((present < expected || nowMs - roster.lastArrivalMs() < SETTLE_MS)
                && nowMs - grownMs < settings.placementWaitMs()) {
            return "workers to start: %d of %d are here".formatted(present, Math.max(present, expected));
        }
        coldStartMs = nowMs;
        Set<String> back = roster.responsive().stream().map(Member::worker).collect(Collectors.toSet());
        for (Member owner : owners) {
            if (owner.firstHeardMs() == Member.NEVER && back.contains(owner.worker())) {
                owner.markLeftOver();
            }
            roster.doom(owner, "it was not there when the job resumed");
        }
        return null;
    }

    static long workers(List<Member> members) {
        return members.stream().map(Member::worker).distinct().count();
    }
}
