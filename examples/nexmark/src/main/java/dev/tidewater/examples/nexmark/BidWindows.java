package dev.tidewater.examples.nexmark;

import static dev.tidewater.api.Codecs.json;
import static dev.tidewater.examples.nexmark.NexmarkJob.BID;
import static dev.tidewater.examples.nexmark.NexmarkJob.ID;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Windowed;
import dev.tidewater.api.Windows;
import dev.tidewater.examples.nexmark.proto.Bid;
import dev.tidewater.examples.nexmark.proto.HotItems;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/// The queries over windows of bids. All but the sessions go by logical time.
final class BidWindows {
    record Activity(long startMs, long endMs, long bids) {
        Activity(Windowed<Long> count) {
            this(count.startMs(), count.endMs(), count.value());
        }
    }

    static final Codec<HotItems> HOT_ITEMS = Codecs.protobuf(HotItems.getDefaultInstance());

    private BidWindows() {}

    /// Query 5: which auctions had the most bids in each sliding window?
    static void hotItems(KeyedStream<Long, Bid> bids, Duration window, Duration slide) {
        bids.window("bids", Windows.sliding(window, slide), Aggregate.count())
                .mapWithKey((auction, count) -> HotItems.newBuilder()
                        .setStartMs(count.startMs())
                        .setBids(count.value())
                        .addAuctions(auction)
                        .build())
                .keyBy("windows", HotItems::getStartMs, ID, HOT_ITEMS)
                .window(
                        "hottest",
                        Windows.simultaneous(),
                        Aggregate.merging(HOT_ITEMS, items -> items, BidWindows::hotter))
                .map(hottest -> hottest.value())
                .sink("nexmark.hot-items", HOT_ITEMS);
    }

    /// Auctions that tie are listed by id, so that the order of merging does not show.
    private static HotItems hotter(HotItems a, HotItems b) {
        if (a.getBids() == b.getBids()) {
            List<Long> ids = Stream.concat(a.getAuctionsList().stream(), b.getAuctionsList().stream())
                    .sorted()
                    .toList();
            return a.toBuilder().clearAuctions().addAllAuctions(ids).build();
        }
        return a.getBids() > b.getBids() ? a : b;
    }

    /// Query 7: each window's highest bids, found for each auction first.
    static void highestBids(KeyedStream<Long, Bid> bids, Duration window) {
        var highest = Aggregate.reduce(Codecs.listOf(BID), BidWindows::higher);
        bids.map(bid -> List.of(bid))
                .window("in-auction", Windows.tumbling(window), highest)
                .map(Windowed::value)
                .keyBy("all", _ -> 0L, ID, Codecs.listOf(BID))
                .window("overall", Windows.simultaneous(), highest)
                .flatMap("each", Windowed::value)
                .sink("nexmark.highest-bids", BID);
    }

    private static List<Bid> higher(List<Bid> a, List<Bid> b) {
        int order = Long.compare(a.getFirst().getPrice(), b.getFirst().getPrice());
        if (order == 0) {
            return Stream.concat(a.stream(), b.stream()).toList();
        }
        return order > 0 ? a : b;
    }

    /// Query 11: how many bids were in each of a bidder's sessions, by the bidder's own clock?
    static void sessions(KeyedStream<Long, Bid> bids, Duration gap) {
        var sessions = bids.keyBy("bidders", Bid::getBidder, ID, BID)
                .sessionsByOwnTime("sessions", Bid::getAtMs, gap, Duration.ofMinutes(1), Aggregate.count());
        sessions.late().sink("nexmark.late-bids", BID);
        sessions.results()
                .mapWithKey(Map::entry)
                .sink("nexmark.sessions", row -> new Activity(row.getValue().session()), json(Activity.class))
                .key(row -> row.getKey() + "/" + row.getValue().session().startMs(), Codecs.strings())
                .tombstoneIf(row -> row.getValue().isWithdrawal());
    }

    /// Query 12: how many bids came from each bidder in each window?
    static void bidsPerBidder(KeyedStream<Long, Bid> bids, Duration window) {
        bids.keyBy("bidders", Bid::getBidder, ID, BID)
                .window("bids", Windows.tumbling(window), Aggregate.count())
                .map(Activity::new)
                .sink("nexmark.activity", json(Activity.class));
    }
}
