package dev.tidewater.examples.nexmark;

import static dev.tidewater.api.Codecs.json;
import static dev.tidewater.examples.nexmark.NexmarkJob.BID;
import static java.util.Objects.requireNonNullElse;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.MapState;
import dev.tidewater.api.Measure;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.examples.nexmark.proto.Bid;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/// The queries that give a running result after each bid. Days are those of the bids' own times, in UTC.
final class Reports {
    /// Counts `bids`, distinct `bidders` and distinct `auctions`, and the same by rank of price, such as `bids2`.
    record Statistics(String lastMinute, Map<String, Long> counts) {}

    record Prices(long bids, long rank1, long rank2, long rank3, long min, long max, long average, long sum) {}

    /// A day's figures are kept for this long after they last changed.
    private static final Duration KEPT = Duration.ofDays(2);

    private Reports() {}

    static LocalDateTime timeOf(Bid bid) {
        return LocalDateTime.ofInstant(Instant.ofEpochMilli(bid.getAtMs()), ZoneOffset.UTC);
    }

    private static String dayOf(Bid bid) {
        return timeOf(bid).toLocalDate().toString();
    }

    private static int rankOf(Bid bid) {
        return bid.getPrice() < 10_000 ? 1 : bid.getPrice() < 1_000_000 ? 2 : 3;
    }

    /// Query 15: each day's statistics. Each result depends on the one before, so one thread has the whole day.
    static void byDay(KeyedStream<Long, Bid> bids) {
        count(bids.keyBy("days", Reports::dayOf, Codecs.strings(), BID));
    }

    /// Query 16: the same for each channel.
    static void byChannel(KeyedStream<Long, Bid> bids) {
        count(bids.keyBy("channels", bid -> bid.getChannel() + "/" + dayOf(bid), Codecs.strings(), BID));
    }

    private static void count(KeyedStream<String, Bid> bids) {
        bids.process("counts", new Counting(), Counting.SEEN.expiresAfter(KEPT), Counting.SO_FAR.expiresAfter(KEPT))
                .sink("nexmark.statistics", json(Statistics.class));
    }

    /// Query 17: each auction's prices of the day.
    static void byAuction(KeyedStream<Long, Bid> bids) {
        var measures = Aggregate.<Bid>measuring(
                Measure.count("bids"),
                Measure.sum("rank1", bid -> rankOf(bid) == 1 ? 1 : 0),
                Measure.sum("rank2", bid -> rankOf(bid) == 2 ? 1 : 0),
                Measure.sum("rank3", bid -> rankOf(bid) == 3 ? 1 : 0),
                Measure.min("min", Bid::getPrice),
                Measure.max("max", Bid::getPrice),
                Measure.sum("sum", Bid::getPrice));
        bids.keyBy("days", bid -> bid.getAuction() + "/" + dayOf(bid), Codecs.strings(), BID)
                .aggregate("prices", measures, KEPT)
                .map(all -> new Prices(
                        all.get("bids"),
                        all.get("rank1"),
                        all.get("rank2"),
                        all.get("rank3"),
                        all.get("min"),
                        all.get("max"),
                        all.get("sum") / all.get("bids"),
                        all.get("sum")))
                .sink("nexmark.prices", json(Prices.class));
    }

    /// Query 18: each bidder's last bid in each auction, by the bidder's own clock.
    static void lastBids(KeyedStream<Long, Bid> bids) {
        bids.keyBy("pairs", bid -> bid.getBidder() + "/" + bid.getAuction(), Codecs.strings(), BID)
                .aggregate("last", Aggregate.top(1, Comparator.comparingLong(Bid::getAtMs), BID))
                .map(List::getFirst)
                .sink("nexmark.last-bids", BID);
    }

    /// Query 19: each auction's ten highest bids.
    static void topBids(KeyedStream<Long, Bid> bids) {
        bids.aggregate("top", Aggregate.top(10, Comparator.comparingLong(Bid::getPrice), BID))
                .sink("nexmark.top-bids", Codecs.listOf(BID));
    }

    private static final class Counting implements KeyedFunction<String, Bid, Statistics> {
        static final MapState<String, Long> SEEN = new MapState<>("seen", Codecs.strings(), Codecs.longs());
        static final ValueState<Statistics> SO_FAR = new ValueState<>("so-far", json(Statistics.class));

        @Override
        public List<State> states() {
            return List.of(SEEN, SO_FAR);
        }

        @Override
        public void onEvent(Bid bid, Context<String, Statistics> context) {
            Statistics before = requireNonNullElse(context.get(SO_FAR), new Statistics("", Map.of()));
            Map<String, Long> counts = new TreeMap<>(before.counts);
            for (String rank : List.of("", String.valueOf(rankOf(bid)))) {
                counts.merge("bids" + rank, 1L, Long::sum);
                new TreeMap<>(Map.of("bidders" + rank, bid.getBidder(), "auctions" + rank, bid.getAuction()))
                        .forEach((name, id) -> {
                            if (context.get(SEEN, name + "/" + id) == null) {
                                context.put(SEEN, name + "/" + id, bid.getAtMs());
                                counts.merge(name, 1L, Long::sum);
                            }
                        });
            }
            String minute = "%tR".formatted(timeOf(bid));
            Statistics now = new Statistics(Collections.max(List.of(before.lastMinute, minute)), counts);
            context.put(SO_FAR, now);
            context.emit(now);
        }
    }
}
