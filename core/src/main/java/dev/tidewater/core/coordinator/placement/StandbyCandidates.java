package dev.tidewater.core.coordinator.placement;

import static java.util.stream.Collectors.groupingBy;

import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.coordinator.membership.LaneShare;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.model.Site;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// The writers that had room for standbys at one moment. A question about one owner looks at only a few of them.
final class StandbyCandidates {
    /// So many of each bin's standbys are to be at least so far from its owner.
    record Tier(Site.Distance least, int standbys) {}

    private final Map<Member, Integer> heldBins = new HashMap<>();
    /// Each rack's writers, with the emptiest first.
    private final Map<Site, List<Member>> racks;

    StandbyCandidates(List<Member> writers) {
        writers.forEach(writer -> heldBins.put(writer, writer.count(LaneShare::pinned)));
        racks = writers.stream()
                .sorted(Comparator.comparingInt(writer -> heldBins.getOrDefault(writer, 0)))
                .collect(groupingBy(writer -> new Site(writer.heartbeat().site().rack(), "")));
    }

    /// The farthest come first. A nearer tier is there only if the farther ones have too few workers.
    List<Tier> tiers(Member owner, int standbys) {
        List<Tier> tiers = new ArrayList<>();
        int found = 0;
        for (Site.Distance least : List.of(Site.Distance.values()).reversed()) {
            int workers = (int) farFrom(owner, least, Integer.MAX_VALUE, _ -> true)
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

    /// Those of a tier that read the lane already, and some of the emptiest others of each rack, by worker and thread.
    List<Member> shortlist(Lane lane, Member owner, Tier tier, int others) {
        return Stream.concat(
                        lane.holders().stream()
                                .filter(reader -> heldBins.containsKey(reader) && isFar(owner, reader, tier.least())),
                        farFrom(
                                owner,
                                tier.least(),
                                others,
                                writer -> !writer.holdings().containsKey(lane.id())))
                .sorted(Comparator.comparing(Member::slot))
                .toList();
    }

    private Stream<Member> farFrom(Member owner, Site.Distance least, int mostPerRack, Predicate<Member> isWanted) {
        Site site = owner.heartbeat().site();
        return racks.entrySet().stream()
                .filter(rack -> least != Site.Distance.RACK || site.distanceTo(rack.getKey()) == least)
                .flatMap(rack -> rack.getValue().stream()
                        .filter(writer -> isFar(owner, writer, least))
                        .filter(isWanted)
                        .limit(mostPerRack));
    }

    static boolean isFar(Member owner, Member other, Site.Distance least) {
        return distance(owner, other).compareTo(least) >= 0 && !other.worker().equals(owner.worker());
    }

    static Site.Distance distance(Member one, Member other) {
        return one.heartbeat().site().distanceTo(other.heartbeat().site());
    }
}
