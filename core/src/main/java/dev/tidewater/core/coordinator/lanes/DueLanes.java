package dev.tidewater.core.coordinator.lanes;

import dev.tidewater.core.model.LaneId;
import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;

/// The lanes that one of the leader's duties has yet to look at.
public final class DueLanes {
    private final Function<LaneId, Lane> lanes;
    private final SortedSet<LaneId> due = new TreeSet<>();

    public DueLanes(Function<LaneId, Lane> lanes) {
        this.lanes = lanes;
    }

    public void add(LaneId id) {
        due.add(id);
    }

    public void addAll(Collection<LaneId> ids) {
        due.addAll(ids);
    }

    /// Forgets them all, and returns those that are settled. The leader adds the others again when they settle.
    public List<Lane> takeSettled() {
        if (due.isEmpty()) {
            return List.of();
        }
        List<Lane> settled = due.stream().map(lanes).filter(Lane::isSettled).toList();
        due.clear();
        return settled;
    }
}
