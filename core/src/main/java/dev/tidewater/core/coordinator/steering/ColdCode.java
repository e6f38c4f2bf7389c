package dev.tidewater.core.coordinator.steering;

import static java.util.stream.Collectors.toMap;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.coordinator.membership.Roster;
import java.util.Map;

/// Knows whose code has yet to be compiled. Code warms up by running, so a process that has had no input is as slow at
/// first as one that has just started.
final class ColdCode {
    private final Roster roster;
    private final Clock clock;
    /// For each writer whose code is cold, how long the job has had no input since it came.
    private Map<Member, Long> idleMs = Map.of();

    private long notedMs;

    ColdCode(Roster roster, Clock clock) {
        this.roster = roster;
        this.clock = clock;
        this.notedMs = clock.nowMs();
    }

    boolean isCold(Member member) {
        return roster.isStarting(member, idleMs.getOrDefault(member, 0L));
    }

    /// Takes in whether the job has had input since the last call.
    void noteInput(boolean hasHadAny) {
        long addedMs = hasHadAny ? 0 : clock.nowMs() - notedMs;
        notedMs = clock.nowMs();
        idleMs = roster.latest().stream()
                .filter(this::isCold)
                .collect(toMap(member -> member, member -> idleMs.getOrDefault(member, 0L) + addedMs));
    }
}
