package dev.tidewater.core.coordinator.frontier;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.runtime.Every;
import dev.tidewater.core.coordinator.runtime.Outbox;
import dev.tidewater.core.message.CoordinatorMessage.Hedge;
import dev.tidewater.core.message.Hedging;
import dev.tidewater.core.model.LaneId;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/// Asks standbys to hedge for [LateOwners], again and again for as long as those are late. No safety rests on it.
final class HedgeCaller {
    /// For each exchange in one round, with any number of writers. A frontier waits for the latest owners, so those go
    /// first.
    private static final int MOST_CALLS = 32;

    private static final long OFFER_MS = 2_500;

    private record Offered(BinSet bins, long atMs) {}

    /// By writer.
    private final Map<LaneId, SortedMap<Long, Offered>> offers = new HashMap<>();

    private final Every rounds = new Every(Hedge.REPEAT_MS);

    void onOffer(long writer, Hedging.Offer offer, long nowMs) {
        offers.computeIfAbsent(offer.lane(), _ -> new TreeMap<>()).put(writer, new Offered(offer.bins(), nowMs));
    }

    void expireOffers(long nowMs) {
        offers.values().forEach(lane -> lane.values().removeIf(offer -> nowMs - offer.atMs() > OFFER_MS));
        offers.values().removeIf(Map::isEmpty);
    }

    boolean hasOffers() {
        return !offers.isEmpty();
    }

    void doWork(Collection<ExchangeFrontier> exchanges, Outbox outbox, long nowMs, long wallMs) {
        if (rounds.isDue(nowMs)) {
            exchanges.forEach(exchange -> callLatest(exchange.lateOwners(nowMs, wallMs), outbox));
        }
    }

    private void callLatest(List<Hedge> all, Outbox outbox) {
        List<Hedge> needs = all.stream()
                .filter(need -> offers.containsKey(need.lane()))
                .sorted(Comparator.comparingLong(Hedge::reachedMs))
                .toList();
        int calls = 0;
        for (int i = 0; i < needs.size() && calls < MOST_CALLS; i++) {
            calls += call(needs.get(i), outbox);
        }
    }

    /// Returns how many writers it has asked.
    private int call(Hedge need, Outbox outbox) {
        int calls = 0;
        for (Map.Entry<Long, Offered> offer :
                offers.getOrDefault(need.lane(), new TreeMap<>()).entrySet()) {
            BinSet bins = need.bins().intersect(offer.getValue().bins());
            if (!bins.isEmpty()) {
                outbox.send(
                        offer.getKey(), new Hedge(need.exchange(), need.lane(), bins, need.fromMs(), need.reachedMs()));
                calls++;
            }
        }
        return calls;
    }
}
