package dev.tidewater.core.control;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.plan.Slot;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/// The bins that have lately been moved for their load. They stay, so load that comes and goes moves other bins each
/// time, until every worker has some of each kind.
final class Settling {
    private static final long SETTLING_MS = 1_800_000;

    private record Moved(long timeMs, Slot from, LaneId lane, BinSet bins) {}

    private final Deque<Moved> moves = new ArrayDeque<>();

    void add(Slot from, LaneId lane, BinSet bins, long nowMs) {
        moves.add(new Moved(nowMs, from, lane, bins));
    }

    /// Tells those among a writer's bins. One that was to leave it, and is still there, has had its step rolled back.
    Predicate<Fleet.OwnedBin> at(Slot owner, long nowMs) {
        moves.removeIf(moved -> nowMs - moved.timeMs() > SETTLING_MS);
        Map<LaneId, BinSet> bins = moves.stream()
                .filter(moved -> !moved.from().equals(owner))
                .collect(Collectors.toMap(Moved::lane, Moved::bins, BinSet::union));
        return bin -> bins.getOrDefault(bin.lane(), BinSet.EMPTY).contains(bin.bin());
    }
}
