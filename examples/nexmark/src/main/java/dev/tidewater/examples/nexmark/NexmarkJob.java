package dev.tidewater.examples.nexmark;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Either;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Params;
import dev.tidewater.api.Windows;
import dev.tidewater.examples.nexmark.proto.Auction;
import dev.tidewater.examples.nexmark.proto.Event;
import dev.tidewater.examples.nexmark.proto.HotItems;
import dev.tidewater.examples.nexmark.proto.LocalItem;
import dev.tidewater.examples.nexmark.proto.NewSeller;
import dev.tidewater.examples.nexmark.proto.Person;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/// Runs the query that `--param query=3`, `5` or `8` names. Windows are by logical time.
public final class NexmarkJob implements Job {
    public static final String EVENTS = "nexmark.events";

    static final Codec<Long> ID = Codecs.mapped(Codecs.strings(), Long::parseLong, String::valueOf);
    static final Codec<LocalItem> LOCAL_ITEM = Codecs.protobuf(LocalItem.getDefaultInstance());
    static final Codec<HotItems> HOT_ITEMS = Codecs.protobuf(HotItems.getDefaultInstance());
    static final Codec<NewSeller> NEW_SELLER = Codecs.protobuf(NewSeller.getDefaultInstance());

    private static final Codec<Person> PERSON = Codecs.protobuf(Person.getDefaultInstance());
    private static final Codec<Auction> AUCTION = Codecs.protobuf(Auction.getDefaultInstance());
    private static final Set<String> LOCAL_STATES = Set.of("OR", "ID", "CA");

    @Override
    public String name() {
        return "nexmark";
    }

    @Override
    public void define(Flow flow, Params params) {
        var events = flow.source(EVENTS, ID, Codecs.protobuf(Event.getDefaultInstance()));
        switch (params.text("query", "5")) {
            case "3" -> localItems(flow, events, params.duration("within", Duration.ofMinutes(10)));
            case "5" ->
                hotItems(
                        events,
                        params.duration("window", Duration.ofSeconds(10)),
                        params.duration("slide", Duration.ofSeconds(2)));
            case "8" -> newSellers(flow, events, params.duration("window", Duration.ofSeconds(10)));
            default -> throw new IllegalArgumentException("parameter 'query' must be 3, 5 or 8");
        }
    }

    /// Query 3: who in Oregon, Idaho or California is selling in category 10?
    private static void localItems(Flow flow, KeyedStream<Long, Event> events, Duration within) {
        var locals = people(events).filter(person -> LOCAL_STATES.contains(person.getState()));
        var items = auctions(events).filter(auction -> auction.getCategory() == 10);
        flow.join("sellers", ID, locals.byKey(PERSON), items.by(Auction::getSeller, AUCTION), within)
                .map(pair -> LocalItem.newBuilder()
                        .setSeller(pair.left())
                        .setAuction(pair.right().getId())
                        .build())
                .sink("nexmark.local-items", LOCAL_ITEM);
    }

    /// Query 5: which auctions had the most bids in each sliding window? A window's counts all come at one time, so
    /// the second stage closes it a millisecond later.
    private static void hotItems(KeyedStream<Long, Event> events, Duration window, Duration slide) {
        events.filter(Event::hasBid)
                .window("bids", Windows.sliding(window, slide), Aggregate.count())
                .mapWithKey((auction, count) -> HotItems.newBuilder()
                        .setStartMs(count.startMs())
                        .setBids(count.value())
                        .addAuctions(auction)
                        .build())
                .keyBy("windows", HotItems::getStartMs, ID, HOT_ITEMS)
                .window(
                        "hottest",
                        Windows.tumbling(Duration.ofMillis(1)),
                        Aggregate.merging(HOT_ITEMS, items -> items, NexmarkJob::hotter))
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

    /// Query 8: who both registered and opened an auction in the same window?
    private static void newSellers(Flow flow, KeyedStream<Long, Event> events, Duration window) {
        flow.merge("sellers", ID, people(events).byKey(PERSON), auctions(events).by(Auction::getSeller, AUCTION))
                .window(
                        "activity",
                        Windows.tumbling(window),
                        new Aggregate<>(
                                NEW_SELLER, first -> note(NewSeller.getDefaultInstance(), first), NexmarkJob::note))
                .filter(seen -> seen.value().hasPerson() && seen.value().getAuctions() > 0)
                .map(seen -> seen.value().toBuilder().setStartMs(seen.startMs()).build())
                .sink("nexmark.new-sellers", NEW_SELLER);
    }

    private static NewSeller note(NewSeller seen, Either<Person, Auction> next) {
        return switch (next) {
            case Either.Left<Person, Auction>(Person person) ->
                seen.toBuilder().setPerson(person).build();
            case Either.Right<Person, Auction> _ ->
                seen.toBuilder().setAuctions(seen.getAuctions() + 1).build();
        };
    }

    private static KeyedStream<Long, Person> people(KeyedStream<Long, Event> events) {
        return events.filter(Event::hasPerson).map(Event::getPerson);
    }

    private static KeyedStream<Long, Auction> auctions(KeyedStream<Long, Event> events) {
        return events.filter(Event::hasAuction).map(Event::getAuction);
    }
}
