package dev.tidewater.core.coordinator.moves;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.coordinator.load.Loads;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.coordinator.membership.Roster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Finds the destinations that have long had no room for a drain's bins while another writer may have some. The
/// steps to those are rolled back, and the drain's next plan chooses others.
final class Detours {
    /// For how long a destination may lack capacity without taking any step.
    private static final long PATIENCE_MS = 30_000;
    /// Each detour copies the bins again, so writers that are all full must not pass them round.
    private static final long SHUN_MS = 600_000;

    private final Roster roster;
    private final Loads loads;
    private final Map<Member, Long> shortSinceMs = new HashMap<>();

    Detours(Roster roster, Loads loads) {
        this.roster = roster;
        this.loads = loads;
    }

    void onCommitted(Move move) {
        shortSinceMs.remove(move.destination());
    }

    /// Returns the destinations to give up, which the next drains avoid.
    List<Member> review(List<Move> active, long nowMs) {
        List<Member> lacking = active.stream()
                .filter(move -> move.lacksCapacity() && move.mayDetour())
                .map(move -> requireNonNull(move.destination()))
                .distinct()
                .toList();
        shortSinceMs.keySet().retainAll(lacking);
        lacking.forEach(member -> shortSinceMs.putIfAbsent(member, nowMs));
        List<Member> full = lacking.stream()
                .filter(member -> nowMs - shortSinceMs.getOrDefault(member, nowMs) > PATIENCE_MS)
                .toList();
        if (full.isEmpty()
                || roster.takers().stream().noneMatch(taker -> !lacking.contains(taker) && mayHaveRoom(taker, nowMs))) {
            return List.of();
        }
        full.forEach(member -> member.markFullUntil(nowMs + SHUN_MS));
        return full;
    }

    private boolean mayHaveRoom(Member taker, long nowMs) {
        return !loads.isLagging(taker) && !taker.isFull(nowMs) && !taker.isShunned(nowMs);
    }
}
