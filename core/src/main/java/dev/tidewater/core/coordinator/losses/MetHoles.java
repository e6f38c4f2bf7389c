package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.log.Hole;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.Logbook;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/// The holes that the leader's log has met. One that has been accepted is never judged again, since its partition
/// may go back and fill its offsets.
final class MetHoles {
    /// So many are recorded one by one. A partition with more, such as one that has been compacted, is crowded.
    static final int MOST = 32;

    private static final class Tally {
        final List<Hole> open = new ArrayList<>();
        final List<Hole> accepted = new ArrayList<>();
        long firstOpen = Long.MAX_VALUE;
    }

    private final Log log;
    private final Logbook logbook;
    private final Consumer<Sighting> onLoss;
    private final Map<Partition, Tally> tallies = new LinkedHashMap<>();
    private final Set<Hole> proven = new HashSet<>();
    private int judged;

    MetHoles(Log log, Logbook logbook, Consumer<Sighting> onLoss) {
        this.log = log;
        this.logbook = logbook;
        this.onLoss = onLoss;
    }

    /// Reports those that have been met since the last call, unless they have been accepted.
    void judgeNew() {
        List<Hole> holes = log.landmarks().holes();
        if (holes.size() > judged) {
            List<Hole> fresh = List.copyOf(holes.subList(judged, holes.size()));
            judged = holes.size();
            judge(fresh);
        }
    }

    /// Likewise for one that the log cannot tell from compaction.
    void onProven(Hole hole) {
        if (proven.add(hole)) {
            judge(List.of(hole));
        }
    }

    /// Reports those that an acceptance has not covered.
    void judgeAgain() {
        List<Hole> open =
                tallies.values().stream().flatMap(tally -> tally.open.stream()).toList();
        tallies.values().forEach(tally -> {
            tally.open.clear();
            tally.firstOpen = Long.MAX_VALUE;
        });
        judge(open);
    }

    private void judge(List<Hole> holes) {
        List<Sighting> givenUp = logbook.givenUp();
        for (Hole hole : holes) {
            Tally tally = tallyOf(hole.partition());
            if (hole.isAmong(givenUp)) {
                tally.accepted.add(hole);
            } else {
                tally.open.add(hole);
                tally.firstOpen = Math.min(tally.firstOpen, hole.from());
                onLoss.accept(hole.evidence());
            }
        }
    }

    private Tally tallyOf(Partition partition) {
        return tallies.computeIfAbsent(partition, _ -> new Tally());
    }

    /// In order, and only a few if the partition is crowded.
    List<Offsets> open(Partition partition) {
        return Offsets.union(tallyOf(partition).open.stream().map(Hole::offsets)).stream()
                .limit(MOST + 1)
                .toList();
    }

    /// Those that are still accepted, in order.
    List<Offsets> accepted(Partition partition) {
        List<Sighting> givenUp = logbook.givenUp();
        return Offsets.union(tallyOf(partition).accepted.stream()
                .filter(hole -> hole.isAmong(givenUp))
                .map(Hole::offsets));
    }

    boolean isCrowded(Partition partition) {
        Tally tally = tallyOf(partition);
        return tally.open.size() > MOST || tally.accepted.size() > MOST;
    }

    /// Whether further holes among some offsets would only take memory.
    ///
    /// @param recorded the partition's accepted ranges
    boolean hasEnoughOf(Partition partition, Offsets offsets, List<Offsets> recorded) {
        return isCrowded(partition)
                && (offsets.from() >= tallyOf(partition).firstOpen
                        || recorded.stream().anyMatch(offsets::isWithin));
    }
}
