package dev.tidewater.core.coordinator.placement;

import static java.util.stream.Collectors.toSet;

import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.coordinator.membership.LaneShare;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.model.Site;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/// The writers that had room for standbys at one moment. A question about one owner looks at only a few of them.
final class StandbyCandidates {
    /// So many of each bin's standbys are to be at least so far from its owner.
    record Tier(Site.Distance least, int standbys) {}

    private final Map<Member, Integer> heldBins = new HashMap<>();
    private final List<Member> emptiestFirst;
    private final Set<Site> racks;
    private final List<String> twoMachines;

    StandbyCandidates(List<Member> writers) {
        writers.forEach(writer -> heldBins.put(writer, writer.count(LaneShare::pinned)));
        emptiestFirst = writers.stream()
                .sorted(Comparator.comparingInt(writer -> heldBins.getOrDefault(writer, 0)))
                .toList();
        racks = writers.stream()
                .map(writer -> new Site(writer.heartbeat().site().rack(), ""))
                .collect(toSet());
        twoMachines = writers.stream()
                .map(writer -> writer.heartbeat().site().machine())
                .distinct()
                .limit(2)
                .toList();
    }

    /// The farthest come first. A nearer tier is there only if the farther ones have too few workers.
    List<Tier> tiers(Member owner, int standbys) {
        List<Tier> tiers = new ArrayList<>();
        int found = 0;
        for (Site.Distance least : List.of(Site.Distance.values()).reversed()) {
            int workers = (int) farFrom(owner, least)
                    .map(Member::worker)
                    .distinct()
                    .limit(standbys)
                    .count();
            if (workers > found) {
                tiers.add(new Tier(least, workers));
                found = workers;
            }
        }
        tiers.add(new Tier(
                tiers.isEmpty() ? Site.Distance.PROCESS : tiers.removeLast().least(), standbys));
        return tiers;
    }

    /// Those of a tier that read the lane already, and a number of the emptiest others, by worker and thread.
    List<Member> shortlist(Lane lane, Member owner, Tier tier, int others) {
        return Stream.concat(
                        lane.holders().stream()
                                .filter(reader -> heldBins.containsKey(reader) && isFar(owner, reader, tier.least())),
                        farFrom(owner, tier.least())
                                .filter(writer -> !writer.holdings().containsKey(lane.id()))
                                .limit(others))
                .sorted(Comparator.comparing(Member::slot))
                .toList();
    }

    private Stream<Member> farFrom(Member owner, Site.Distance least) {
        Site site = owner.heartbeat().site();
        boolean mayHaveAny = switch (least) {
            case RACK -> racks.stream().anyMatch(rack -> site.distanceTo(rack) == least);
            case MACHINE ->
                racks.stream().anyMatch(rack -> !rack.rack().equals(site.rack()))
                        || !twoMachines.equals(List.of(site.machine()));
            case PROCESS -> true;
        };
        return mayHaveAny ? emptiestFirst.stream().filter(writer -> isFar(owner, writer, least)) : Stream.empty();
    }

    private static boolean isFar(Member owner, Member other, Site.Distance least) {
        return distance(owner, other).compareTo(least) >= 0 && !other.worker().equals(owner.worker());
    }

    static Site.Distance distance(Member one, Member other) {
        return one.heartbeat().site().distanceTo(other.heartbeat().site());
    }
}
