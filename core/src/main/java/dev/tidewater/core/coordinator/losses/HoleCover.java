package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.log.Hole;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.Logbook;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/// The holes that one acceptance covers.
///
/// @param losses each with the [Sighting#holes] of its partition
/// @param earlier the first hole of each sink that has one before its loss. The job has to go back to before it.
record HoleCover(List<Logbook.Found> losses, List<Sighting> earlier) {
    static HoleCover of(List<Logbook.Found> open, Logbook logbook, SinkPatrol patrol, Remains remains) {
        List<Logbook.Found> losses = new ArrayList<>();
        List<Sighting> earlier = new ArrayList<>();
        for (Logbook.Found found : open) {
            Sighting lost = found.lost();
            if (lost.hasGoneBack()) {
                Partition partition = lost.partition();
                List<Offsets> met = patrol.openHolesIn(partition);
                met.stream()
                        .limit(1)
                        .filter(first -> first.to() <= lost.landmark().offset())
                        .forEach(first -> earlier.add(new Hole(partition, first.from(), first.to()).evidence()));
                Stream<Offsets> fresh = freshHoles(lost, met, patrol, remains).stream();
                long end = remains.end(partition);
                Stream<Offsets> former = logbook.holesIn(partition).stream()
                        .map(old -> new Offsets(old.from(), Math.min(old.to(), end)));
                List<Offsets> all = atMost(Offsets.union(Stream.concat(former, fresh)));
                losses.add(new Logbook.Found(found.acceptances(), found.wallMs(), lost.covering(all)));
            } else {
                losses.add(found);
            }
        }
        return new HoleCover(losses, earlier);
    }

    /// If a sink has several and has not been read to its end, all behind the first counts as one. The replay covers
    /// that as well as it covers the first.
    private static List<Offsets> freshHoles(Sighting lost, List<Offsets> met, SinkPatrol patrol, Remains remains) {
        Partition partition = lost.partition();
        // A reader may have met only the end of a hole.
        Stream<Offsets> whole = Stream.concat(
                        Stream.of(lost.landmark().offset()),
                        met.stream().limit(1).map(first -> first.to() - 1))
                .map(offset -> remains.holeAround(partition, offset));
        List<Offsets> all = Offsets.union(Stream.concat(whole, met.stream()));
        return met.isEmpty() || all.size() == 1 || patrol.hasMetAllIn(partition)
                ? all
                : List.of(new Offsets(
                        all.getFirst().from(), Math.max(all.getLast().to(), remains.end(partition))));
    }

    private static List<Offsets> atMost(List<Offsets> all) {
        return all.size() <= MetHoles.MOST
                ? all
                : List.of(new Offsets(all.getFirst().from(), all.getLast().to()));
    }
}
