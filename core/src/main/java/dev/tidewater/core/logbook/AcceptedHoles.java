package dev.tidewater.core.logbook;

import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Works out which holes are no news. Each word on a partition has all of its holes, and so outdates earlier ones.
final class AcceptedHoles {
    private AcceptedHoles() {}

    /// See [Logbook#givenUp].
    ///
    /// @param oldestFirst all acceptances
    static List<Sighting> of(Collection<Logbook.Accepted> oldestFirst, Map<Partition, Logbook.Gaps> gaps) {
        List<Sighting> all = new ArrayList<>();
        for (Logbook.Accepted accepted : oldestFirst) {
            accepted.losses().stream()
                    .map(Logbook.Found::lost)
                    .filter(Sighting::hasGoneBack)
                    .filter(lost -> !isOutdatedBy(gaps.get(lost.partition()), accepted))
                    .forEach(lost -> add(lost, all));
        }
        List<Sighting> later = List.copyOf(all);
        gaps.values().stream()
                .filter(each -> !each.holes().isEmpty()
                        && in(each.sink(), later).findAny().isEmpty())
                .forEach(each -> all.add(new Sighting(each.sink(), Landmark.reached(0)).covering(each.holes())));
        return List.copyOf(all);
    }

    private static boolean isOutdatedBy(Logbook.@Nullable Gaps gaps, Logbook.Accepted accepted) {
        return gaps != null && gaps.acceptances() >= accepted.number();
    }

    /// An outdated loss stays in the list, since a worker of release 0.5.0 goes by its landmark.
    private static void add(Sighting lost, List<Sighting> all) {
        if (lost.holes() != null) {
            all.replaceAll(old ->
                    old.partition().equals(lost.partition()) && old.holes() != null ? old.covering(List.of()) : old);
        }
        all.add(lost);
    }

    /// The ranges that have been recorded for a partition.
    static Stream<List<Offsets>> in(Partition partition, List<Sighting> givenUp) {
        return givenUp.stream()
                .filter(lost -> lost.partition().equals(partition))
                .flatMap(lost -> Stream.ofNullable(lost.holes()));
    }
}
