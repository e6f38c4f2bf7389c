package dev.tidewater.examples.nexmark;

import static dev.tidewater.api.Codecs.json;
import static dev.tidewater.examples.nexmark.NexmarkJob.BID;
import static dev.tidewater.examples.nexmark.NexmarkJob.ID;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.examples.nexmark.BidWindows.Activity;
import dev.tidewater.examples.nexmark.Reports.Statistics;
import dev.tidewater.examples.nexmark.Sales.Sale;
import dev.tidewater.examples.nexmark.proto.Auction;
import dev.tidewater.examples.nexmark.proto.Bid;
import dev.tidewater.examples.nexmark.proto.Event;
import dev.tidewater.examples.nexmark.proto.HotItems;
import dev.tidewater.examples.nexmark.proto.LocalItem;
import dev.tidewater.examples.nexmark.proto.NewSeller;
import dev.tidewater.examples.nexmark.proto.Person;
import dev.tidewater.testkit.JobTester;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/// Compares each query with a direct search of the same events, which come around a midnight.
@Tag("slow")
class NexmarkJobTest {
    private static final long STEP_MS = 10;
    private static final long DAY_MS = 86_400_000;
    private static final long START_MS = DAY_MS - 20_000;
    private static final Codec<String> TEXT = Codecs.strings();

    private record At<T>(long ms, T it) {}

    private final Generator generator = new Generator(7);
    private final List<At<Event>> events = Stream.iterate(START_MS, ms -> ms + STEP_MS)
            .limit(4_000)
            .map(ms -> new At<>(ms, generator.next(ms)))
            .toList();
    private final List<At<Person>> people = only(Event::hasPerson, Event::getPerson);
    private final List<At<Auction>> auctions = only(Event::hasAuction, Event::getAuction);
    private final List<At<Bid>> timedBids = only(Event::hasBid, Event::getBid);
    private final List<Bid> bids = timedBids.stream().map(At::it).toList();

    private <T> List<At<T>> only(Predicate<Event> kind, Function<Event, T> part) {
        return events.stream()
                .filter(event -> kind.test(event.it))
                .map(event -> new At<>(event.ms, part.apply(event.it)))
                .toList();
    }

    @Test
    void query0() {
        check(0, "bids", ID, BID, eachBid(_ -> true, bid -> bid));
    }

    @Test
    void query1() {
        check(
                1,
                "euros",
                ID,
                json(Projections.Euros.class),
                eachBid(
                        _ -> true,
                        bid -> new Projections.Euros(bid.getBidder(), BigDecimal.valueOf(bid.getPrice() * 908, 3))));
    }

    @Test
    void query2() {
        check(2, "selected", ID, BID, eachBid(bid -> Set.of(0L, 123L).contains(bid.getAuction()), bid -> bid));
    }

    @Test
    void query3() {
        check(3, "local-items", ID, Joins.LOCAL_ITEM, localItems(Long.MAX_VALUE));
    }

    @Test
    void query3WithALimitLeavesOutFarPairsAndKeepsNothing() {
        assertThat(localItems(20_000).count())
                .isLessThan(localItems(Long.MAX_VALUE).count());
        JobTester tester = run(Map.of("query", "3", "within", "20s"), events);
        compare(tester, "local-items", ID, Joins.LOCAL_ITEM, localItems(20_000));
        assertThat(tester.stateSize()).isZero();
    }

    private Stream<Map.Entry<Long, LocalItem>> localItems(long withinMs) {
        return people.stream()
                .filter(person -> person.it.getState().matches("OR|ID|CA"))
                .flatMap(person -> auctionsOf(person.it)
                        .filter(auction ->
                                auction.it.getCategory() == 10 && Math.abs(auction.ms - person.ms) < withinMs)
                        .map(auction -> Map.entry(
                                person.it.getId(),
                                LocalItem.newBuilder()
                                        .setSeller(person.it)
                                        .setAuction(auction.it.getId())
                                        .build())));
    }

    private Stream<At<Auction>> auctionsOf(Person seller) {
        return auctions.stream().filter(auction -> auction.it.getSeller() == seller.getId());
    }

    @Test
    void query4() {
        check(
                4,
                "category-prices",
                ID,
                ID,
                running(sales().map(Map.Entry::getValue).toList(), Sale::category, NexmarkJobTest::average));
    }

    @Test
    void query5() {
        check(
                5,
                "hot-items",
                ID,
                BidWindows.HOT_ITEMS,
                Stream.iterate(START_MS - 8_000, ms -> ms + 2_000).limit(24).map(startMs -> {
                    Map<Long, Long> counts =
                            bidsIn(startMs, 10_000).collect(groupingBy(Bid::getAuction, TreeMap::new, counting()));
                    long most = Collections.max(counts.values());
                    counts.values().removeIf(count -> count < most);
                    return Map.entry(
                            startMs,
                            HotItems.newBuilder()
                                    .setStartMs(startMs)
                                    .setBids(most)
                                    .addAllAuctions(counts.keySet())
                                    .build());
                }));
    }

    @Test
    void query6() {
        check(
                6,
                "seller-prices",
                ID,
                ID,
                running(
                        sales().map(Map.Entry::getValue).toList(),
                        Sale::seller,
                        all -> average(all.subList(Math.max(0, all.size() - 10), all.size()))));
    }

    @Test
    void query7() {
        check(
                7,
                "highest-bids",
                ID,
                BID,
                windowStarts()
                        .flatMap(startMs -> bidsIn(startMs, 10_000)
                                .filter(bid ->
                                        bidsIn(startMs, 10_000).noneMatch(other -> other.getPrice() > bid.getPrice()))
                                .map(bid -> Map.entry(0L, bid))));
    }

    @Test
    void query8() {
        check(8, "new-sellers", ID, Joins.NEW_SELLER, newSellers());
    }

    /// The first person is the hot seller, and has other auctions in that window.
    @Test
    void theCheckOfQuery8FindsOneLostAuction() {
        Auction lost = auctionsOf(people.getFirst().it).skip(1).findFirst().orElseThrow().it;
        JobTester tester = run(
                Map.of("query", "8"),
                events.stream()
                        .filter(event -> !event.it.getAuction().equals(lost))
                        .toList());
        assertThat(tester.output("nexmark.new-sellers", ID, Joins.NEW_SELLER))
                .hasSameSizeAs(newSellers().toList());
        assertThatThrownBy(() -> compare(tester, "new-sellers", ID, Joins.NEW_SELLER, newSellers()))
                .isInstanceOf(AssertionError.class);
    }

    private Stream<Map.Entry<Long, NewSeller>> newSellers() {
        return people.stream()
                .map(person -> NewSeller.newBuilder()
                        .setStartMs(person.ms / 10_000 * 10_000)
                        .setPerson(person.it)
                        .setAuctions(auctionsOf(person.it)
                                .filter(auction -> auction.ms / 10_000 == person.ms / 10_000)
                                .count())
                        .build())
                .filter(seller -> seller.getAuctions() > 0)
                .map(seller -> Map.entry(seller.getPerson().getId(), seller));
    }

    @Test
    void query9() {
        check(9, "sales", ID, json(Sale.class), sales());
    }

    @Test
    void query11() {
        Map<String, Activity> expected = new TreeMap<>();
        Map<Long, Activity> latest = new TreeMap<>();
        bids.stream().sorted(Comparator.comparingLong(Bid::getAtMs)).forEach(bid -> {
            Activity session = latest.merge(
                    bid.getBidder(),
                    new Activity(bid.getAtMs(), bid.getAtMs() + 10_000, 1),
                    (old, alone) -> old.endMs() <= alone.startMs()
                            ? alone
                            : new Activity(old.startMs(), alone.endMs(), old.bids() + 1));
            expected.put(bid.getBidder() + "/" + session.startMs(), session);
        });
        Map<String, Activity> standing = new TreeMap<>();
        run(11).records("nexmark.sessions", TEXT, json(Activity.class))
                .forEach(row -> standing.compute(row.key(), (_, _) -> row.value()));
        assertThat(standing).isNotEmpty().isEqualTo(expected);
    }

    @Test
    void query12() {
        check(
                12,
                "activity",
                ID,
                json(Activity.class),
                windowStarts()
                        .flatMap(startMs ->
                                bidsIn(startMs, 10_000)
                                        .collect(groupingBy(Bid::getBidder, counting()))
                                        .entrySet()
                                        .stream()
                                        .map(count -> Map.entry(
                                                count.getKey(),
                                                new Activity(startMs, startMs + 10_000, count.getValue())))));
    }

    @Test
    void query13() {
        check(
                13,
                "labelled",
                ID,
                json(Joins.Labelled.class),
                eachBid(
                        bid -> bid.getAuction() < 150,
                        bid -> new Joins.Labelled(bid.getBidder(), bid.getPrice(), "label " + bid.getAuction())));
    }

    @Test
    void query14() {
        check(
                14,
                "calculated",
                ID,
                json(Projections.Calculated.class),
                eachBid(
                        bid -> bid.getPrice() > 1_101_321 && bid.getPrice() < 55_066_080,
                        bid -> new Projections.Calculated(
                                bid.getBidder(),
                                BigDecimal.valueOf(bid.getPrice() * 908, 3),
                                "nightTime",
                                bid.getUrl().replaceAll("[^c]", "").length())));

        JobTester tester = new JobTester(NexmarkJob::new, Map.of("query", "14"));
        for (long hour : new long[] {6, 7, 8, 18, 19, 20}) {
            tester.send(
                    NexmarkJob.EVENTS,
                    0L,
                    Event.newBuilder()
                            .setBid(Bid.newBuilder().setPrice(2_000_000).setAtMs(hour * 3_600_000))
                            .build());
        }
        assertThat(tester.output("nexmark.calculated", ID, json(Projections.Calculated.class)))
                .map(bid -> bid.value().timeOfDay())
                .containsExactly("nightTime", "otherTime", "dayTime", "dayTime", "otherTime", "nightTime");
    }

    @Test
    void query15() {
        check(
                15,
                "statistics",
                TEXT,
                json(Statistics.class),
                running(bids, NexmarkJobTest::day, NexmarkJobTest::statistics));
    }

    @Test
    void query16() {
        check(
                16,
                "statistics",
                TEXT,
                json(Statistics.class),
                running(bids, bid -> bid.getChannel() + "/" + day(bid), NexmarkJobTest::statistics));
    }

    @Test
    void query17() {
        check(
                17,
                "prices",
                TEXT,
                json(Reports.Prices.class),
                running(bids, bid -> bid.getAuction() + "/" + day(bid), all -> {
                    var prices = all.stream().mapToLong(Bid::getPrice).summaryStatistics();
                    return new Reports.Prices(
                            all.size(),
                            ofRank(1, all).size(),
                            ofRank(2, all).size(),
                            ofRank(3, all).size(),
                            prices.getMin(),
                            prices.getMax(),
                            (long) prices.getAverage(),
                            prices.getSum());
                }));
    }

    @Test
    void query18() {
        check(
                18,
                "last-bids",
                TEXT,
                BID,
                running(
                        bids,
                        bid -> bid.getBidder() + "/" + bid.getAuction(),
                        all -> Collections.max(all, Comparator.comparingLong(Bid::getAtMs))));
    }

    @Test
    void query19() {
        check(
                19,
                "top-bids",
                ID,
                Codecs.listOf(BID),
                running(
                        bids,
                        Bid::getAuction,
                        all -> all.stream()
                                .sorted(Comparator.comparingLong(bid -> -bid.getPrice()))
                                .limit(10)
                                .toList()));
    }

    @Test
    void query20() {
        check(
                20,
                "expanded",
                ID,
                json(Joins.Expanded.class),
                auctions.stream()
                        .map(At::it)
                        .filter(auction -> auction.getCategory() == 10)
                        .flatMap(auction -> eachBid(
                                bid -> bid.getAuction() == auction.getId(),
                                bid -> new Joins.Expanded(bid.getBidder(), bid.getPrice(), auction.getSeller()))));
    }

    @Test
    void query21() {
        Map<String, String> ids = Map.of("Apple", "0", "Google", "1", "Facebook", "2", "Baidu", "3");
        check(
                21,
                "channel-ids",
                ID,
                json(Projections.ChannelId.class),
                eachBid(
                        bid -> ids.containsKey(bid.getChannel()) || bid.getUrl().contains("channel_id"),
                        bid -> new Projections.ChannelId(
                                bid.getBidder(),
                                bid.getPrice(),
                                bid.getChannel(),
                                ids.getOrDefault(bid.getChannel(), bid.getUrl().replaceAll(".*=", "")))));
    }

    @Test
    void query22() {
        check(
                22,
                "directories",
                ID,
                json(Projections.Directories.class),
                eachBid(
                        _ -> true,
                        bid -> new Projections.Directories(
                                bid.getBidder(),
                                bid.getPrice(),
                                bid.getChannel(),
                                Stream.of(20, 23, 26)
                                        .map(at -> bid.getUrl().substring(at, at + 2))
                                        .toList())));
    }

    private <V> Stream<Map.Entry<Long, V>> eachBid(Predicate<Bid> which, Function<Bid, V> result) {
        return bids.stream().filter(which).map(bid -> Map.entry(bid.getAuction(), result.apply(bid)));
    }

    private static Stream<Long> windowStarts() {
        return Stream.iterate(START_MS, ms -> ms + 10_000).limit(4);
    }

    private Stream<Bid> bidsIn(long startMs, long lengthMs) {
        return timedBids.stream()
                .filter(bid -> bid.ms >= startMs && bid.ms < startMs + lengthMs)
                .map(At::it);
    }

    /// With their auctions' ids, in the order in which those close.
    private Stream<Map.Entry<Long, Sale>> sales() {
        return auctions.stream()
                .sorted(Comparator.comparingLong(auction -> auction.ms + auction.it.getLastsMs()))
                .flatMap(auction -> bidsIn(auction.ms, auction.it.getLastsMs())
                        .filter(bid -> bid.getAuction() == auction.it.getId())
                        .max(Comparator.comparingLong(Bid::getPrice))
                        .map(bid -> Map.entry(
                                bid.getAuction(),
                                new Sale(
                                        auction.it.getSeller(),
                                        auction.it.getCategory(),
                                        bid.getBidder(),
                                        bid.getPrice())))
                        .stream());
    }

    /// After each value, a result from all of its group's values so far.
    private static <T, K, V> Stream<Map.Entry<K, V>> running(
            List<T> values, Function<T, K> group, Function<List<T>, V> result) {
        return values.stream().collect(groupingBy(group)).entrySet().stream()
                .flatMap(all -> IntStream.rangeClosed(1, all.getValue().size())
                        .mapToObj(count -> Map.entry(
                                all.getKey(), result.apply(all.getValue().subList(0, count)))));
    }

    private static long average(List<Sale> sales) {
        return (long) sales.stream().mapToLong(Sale::price).average().orElseThrow();
    }

    private static String day(Bid bid) {
        return bid.getAtMs() < DAY_MS ? "1970-01-01" : "1970-01-02";
    }

    private static List<Bid> ofRank(int rank, List<Bid> all) {
        long[] bounds = {0, 10_000, 1_000_000, Long.MAX_VALUE};
        return all.stream()
                .filter(bid -> bid.getPrice() >= bounds[rank - 1] && bid.getPrice() < bounds[rank])
                .toList();
    }

    private static Statistics statistics(List<Bid> all) {
        Map<String, Long> counts = new TreeMap<>();
        Map.of("", all, "1", ofRank(1, all), "2", ofRank(2, all), "3", ofRank(3, all))
                .forEach((rank, some) -> {
                    counts.put("bids" + rank, (long) some.size());
                    counts.put(
                            "bidders" + rank,
                            some.stream().map(Bid::getBidder).distinct().count());
                    counts.put(
                            "auctions" + rank,
                            some.stream().map(Bid::getAuction).distinct().count());
                });
        counts.values().removeIf(count -> count == 0);
        long minute = all.stream().mapToLong(Bid::getAtMs).max().orElseThrow() % DAY_MS / 60_000;
        return new Statistics("%02d:%02d".formatted(minute / 60, minute % 60), counts);
    }

    private <K, V> void check(
            int query, String sink, Codec<K> keys, Codec<V> values, Stream<Map.Entry<K, V>> expected) {
        compare(run(query), sink, keys, values, expected);
    }

    /// Each result must come as often as expected, in any order.
    private static <K, V> void compare(
            JobTester tester, String sink, Codec<K> keys, Codec<V> values, Stream<Map.Entry<K, V>> expected) {
        assertThat(tester.output("nexmark." + sink, keys, values).stream()
                        .collect(groupingBy(result -> Map.entry(result.key(), result.value()), counting())))
                .isNotEmpty()
                .isEqualTo(expected.collect(groupingBy(result -> result, counting())));
    }

    private JobTester run(int query) {
        JobTester tester = run(Map.of("query", String.valueOf(query)), events);
        boolean keepsState = Set.of(3, 4, 6, 18, 19, 20).contains(query);
        assertThat(tester.stateSize() > 0).isEqualTo(keepsState);
        return tester;
    }

    private static JobTester run(Map<String, String> params, List<At<Event>> input) {
        JobTester tester = new JobTester(NexmarkJob::new, params);
        for (long row = 0; params.containsValue("13") && row < 150; row++) {
            tester.send("nexmark.labels", row, "label " + row);
        }
        for (At<Event> event : input) {
            tester.advanceTo(event.ms);
            tester.send(NexmarkJob.EVENTS, Generator.keyOf(event.it), event.it);
        }
        tester.advance(Duration.ofDays(3));
        assertThat(tester.rejects()).isEmpty();
        return tester;
    }
}
