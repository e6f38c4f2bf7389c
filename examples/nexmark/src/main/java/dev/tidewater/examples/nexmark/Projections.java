package dev.tidewater.examples.nexmark;

import static dev.tidewater.api.Codecs.json;
import static dev.tidewater.examples.nexmark.NexmarkJob.BID;

import dev.tidewater.api.KeyedStream;
import dev.tidewater.examples.nexmark.proto.Bid;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/// The queries that look at one bid at a time. Their results are keyed by the auction.
final class Projections {
    record Euros(long bidder, BigDecimal price) {}

    record Calculated(long bidder, BigDecimal price, String timeOfDay, long letters) {}

    record ChannelId(long bidder, long price, String channel, String id) {}

    record Directories(long bidder, long price, String channel, List<String> directories) {}

    private static final List<String> KNOWN_CHANNELS = List.of("apple", "google", "facebook", "baidu");
    private static final Pattern CHANNEL_ID = Pattern.compile("(?:&|^)channel_id=([^&]*)");

    private Projections() {}

    /// Query 1: each bid in euros.
    static void inEuros(KeyedStream<Long, Bid> bids) {
        bids.map(bid -> new Euros(bid.getBidder(), euros(bid))).sink("nexmark.euros", json(Euros.class));
    }

    private static BigDecimal euros(Bid bid) {
        return BigDecimal.valueOf(908, 3).multiply(BigDecimal.valueOf(bid.getPrice()));
    }

    /// Query 2: the bids in a few auctions.
    static void selected(KeyedStream<Long, Bid> bids) {
        bids.filter(bid -> bid.getAuction() % 123 == 0).sink("nexmark.selected", BID);
    }

    /// Query 14: the bids of 1 to 50 million euros, with their time of day and how often their URL has the letter c.
    static void calculated(KeyedStream<Long, Bid> bids) {
        bids.map(bid -> new Calculated(
                        bid.getBidder(),
                        euros(bid),
                        timeOfDay(Reports.timeOf(bid).getHour()),
                        bid.getUrl().chars().filter(letter -> letter == 'c').count()))
                .filter(bid -> bid.price.doubleValue() > 1e6 && bid.price.doubleValue() < 5e7)
                .sink("nexmark.calculated", json(Calculated.class));
    }

    private static String timeOfDay(int hour) {
        if (hour == 7 || hour == 19) {
            return "otherTime";
        }
        return hour > 7 && hour < 19 ? "dayTime" : "nightTime";
    }

    /// Query 21: each bid whose channel has an id, by its name or in its URL.
    static void channelIds(KeyedStream<Long, Bid> bids) {
        bids.flatMap(
                        "ids",
                        bid ->
                                channelId(bid)
                                        .map(id -> new ChannelId(bid.getBidder(), bid.getPrice(), bid.getChannel(), id))
                                        .stream()
                                        .toList())
                .sink("nexmark.channel-ids", json(ChannelId.class));
    }

    private static Optional<String> channelId(Bid bid) {
        int known = KNOWN_CHANNELS.indexOf(bid.getChannel().toLowerCase(Locale.ROOT));
        return known >= 0
                ? Optional.of(String.valueOf(known))
                : CHANNEL_ID
                        .matcher(bid.getUrl())
                        .results()
                        .map(match -> match.group(1))
                        .findFirst();
    }

    /// Query 22: the first three directories of each bid's URL.
    static void directories(KeyedStream<Long, Bid> bids) {
        bids.map(bid -> new Directories(
                        bid.getBidder(),
                        bid.getPrice(),
                        bid.getChannel(),
                        Stream.of(bid.getUrl().split("/")).skip(3).limit(3).toList()))
                .sink("nexmark.directories", json(Directories.class));
    }
}
