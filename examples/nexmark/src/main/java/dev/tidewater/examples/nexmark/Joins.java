package dev.tidewater.examples.nexmark;

import static dev.tidewater.api.Codecs.json;
import static dev.tidewater.examples.nexmark.NexmarkJob.AUCTION;
import static dev.tidewater.examples.nexmark.NexmarkJob.BID;
import static dev.tidewater.examples.nexmark.NexmarkJob.ID;
import static dev.tidewater.examples.nexmark.NexmarkJob.PERSON;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Windows;
import dev.tidewater.examples.nexmark.proto.Auction;
import dev.tidewater.examples.nexmark.proto.Bid;
import dev.tidewater.examples.nexmark.proto.LocalItem;
import dev.tidewater.examples.nexmark.proto.NewSeller;
import dev.tidewater.examples.nexmark.proto.Person;
import java.time.Duration;
import java.util.Set;

/// The queries that join two streams, or a stream and a table.
final class Joins {
    record Labelled(long bidder, long price, String label) {}

    record Expanded(long bidder, long price, long seller) {}

    static final Codec<LocalItem> LOCAL_ITEM = Codecs.protobuf(LocalItem.getDefaultInstance());
    static final Codec<NewSeller> NEW_SELLER = Codecs.protobuf(NewSeller.getDefaultInstance());

    private static final Set<String> LOCAL_STATES = Set.of("OR", "ID", "CA");

    private Joins() {}

    /// Query 3: who in Oregon, Idaho or California is selling in category 10?
    ///
    /// @param within how far apart the person and the auction may be, or zero for no limit
    static void localItems(
            Flow flow, KeyedStream<Long, Person> people, KeyedStream<Long, Auction> auctions, Duration within) {
        var locals = people.filter(person -> LOCAL_STATES.contains(person.getState()))
                .byKey(PERSON);
        var items = auctions.filter(auction -> auction.getCategory() == 10).by(Auction::getSeller, AUCTION);
        var pairs = within.isZero()
                ? flow.joinUnbounded("sellers", ID, locals, items)
                : flow.join("sellers", ID, locals, items, within);
        pairs.map(pair -> LocalItem.newBuilder()
                        .setSeller(pair.left())
                        .setAuction(pair.right().getId())
                        .build())
                .sink("nexmark.local-items", LOCAL_ITEM);
    }

    /// Query 8: who both registered and opened auctions in the same window, and how many?
    static void newSellers(
            Flow flow, KeyedStream<Long, Person> people, KeyedStream<Long, Auction> auctions, Duration window) {
        flow.windowJoin(
                        "sellers",
                        ID,
                        people.byKey(PERSON),
                        auctions.by(Auction::getSeller, AUCTION),
                        Windows.tumbling(window))
                .results()
                .map(pair -> NewSeller.newBuilder()
                        .setStartMs(pair.startMs())
                        .setPerson(pair.value().left())
                        .setAuctions(1)
                        .build())
                .window(
                        "auctions",
                        Windows.tumbling(window),
                        Aggregate.reduce(
                                NEW_SELLER,
                                (seen, _) -> seen.toBuilder()
                                        .setAuctions(seen.getAuctions() + 1)
                                        .build()))
                .map(seen -> seen.value())
                .sink("nexmark.new-sellers", NEW_SELLER);
    }

    /// Query 13: each bid with its row of a side table.
    static void labelled(Flow flow, KeyedStream<Long, Bid> bids) {
        var labels = flow.sharedTable("nexmark.labels", ID, Codecs.strings());
        bids.join(
                        "labels",
                        labels,
                        (auction, _) -> auction % 10_000,
                        (bid, label) -> new Labelled(bid.getBidder(), bid.getPrice(), label))
                .sink("nexmark.labelled", json(Labelled.class));
    }

    /// Query 20: each bid in category 10, with its auction's seller.
    static void expanded(Flow flow, KeyedStream<Long, Bid> bids, KeyedStream<Long, Auction> auctions) {
        var items = auctions.filter(auction -> auction.getCategory() == 10);
        flow.joinUnbounded("auctions", ID, bids.byKey(BID), items.byKey(AUCTION))
                .map(pair -> new Expanded(
                        pair.left().getBidder(),
                        pair.left().getPrice(),
                        pair.right().getSeller()))
                .sink("nexmark.expanded", json(Expanded.class));
    }
}
