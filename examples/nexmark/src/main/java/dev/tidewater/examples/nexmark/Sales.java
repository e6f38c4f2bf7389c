package dev.tidewater.examples.nexmark;

import static dev.tidewater.api.Codecs.json;
import static dev.tidewater.examples.nexmark.NexmarkJob.ID;
import static java.util.Objects.requireNonNull;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Measure;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.examples.nexmark.proto.Auction;
import dev.tidewater.examples.nexmark.proto.Bid;
import dev.tidewater.examples.nexmark.proto.Event;
import java.util.List;
import java.util.stream.Stream;

/// The queries about auctions that have closed.
final class Sales {
    record Sale(long seller, long category, long bidder, long price) {}

    private Sales() {}

    /// Query 9: each auction's winning bid, which is the first of its highest.
    static void winningBids(KeyedStream<Long, Event> events) {
        events.process("auctions", new Auctioneer()).sink("nexmark.sales", json(Sale.class));
    }

    /// Query 4: each category's average price so far.
    static void byCategory(KeyedStream<Long, Event> events) {
        events.process("auctions", new Auctioneer())
                .keyBy("categories", Sale::category, ID, json(Sale.class))
                .aggregate("prices", Aggregate.measuring(Measure.count("sales"), Measure.sum("sum", Sale::price)))
                .map(prices -> prices.get("sum") / prices.get("sales"))
                .sink("nexmark.category-prices", ID);
    }

    /// Query 6: the average price of each seller's last ten sales.
    static void bySeller(KeyedStream<Long, Event> events) {
        events.process("auctions", new Auctioneer())
                .keyBy("sellers", Sale::seller, ID, json(Sale.class))
                .map(sale -> List.of(sale.price))
                .aggregate(
                        "prices",
                        Aggregate.reduce(
                                Codecs.listOf(Codecs.longs()),
                                (older, newest) -> Stream.concat(newest.stream(), older.stream())
                                        .limit(10)
                                        .toList()))
                .map(prices -> prices.stream().reduce(0L, Long::sum) / prices.size())
                .sink("nexmark.seller-prices", ID);
    }

    /// Takes an auction's bids from when it opens until it closes.
    private static final class Auctioneer implements KeyedFunction<Long, Event, Sale> {
        private static final ValueState<Sale> BEST = new ValueState<>("best", json(Sale.class));

        @Override
        public List<State> states() {
            return List.of(BEST);
        }

        @Override
        public void onEvent(Event event, Context<Long, Sale> context) {
            Sale best = context.get(BEST);
            if (best == null && event.hasAuction()) {
                Auction auction = event.getAuction();
                context.put(BEST, new Sale(auction.getSeller(), auction.getCategory(), 0, 0));
                context.setTimer(context.timeMs() + auction.getLastsMs(), 0);
            } else if (best != null && event.getBid().getPrice() > best.price) {
                Bid bid = event.getBid();
                context.put(BEST, new Sale(best.seller, best.category, bid.getBidder(), bid.getPrice()));
            }
        }

        @Override
        public void onTimer(long tag, Context<Long, Sale> context) {
            Sale best = requireNonNull(context.get(BEST));
            context.remove(BEST);
            if (best.price > 0) {
                context.emit(best);
            }
        }
    }
}
