package dev.tidewater.examples.nexmark;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Params;
import dev.tidewater.examples.nexmark.proto.Auction;
import dev.tidewater.examples.nexmark.proto.Bid;
import dev.tidewater.examples.nexmark.proto.Event;
import dev.tidewater.examples.nexmark.proto.Person;
import java.time.Duration;

/// Runs the query that `--param query=` names, from 0 to 22. There is no 10, which writes files.
public final class NexmarkJob implements Job {
    public static final String EVENTS = "nexmark.events";

    static final Codec<Long> ID = Codecs.mapped(Codecs.strings(), Long::parseLong, String::valueOf);
    static final Codec<Person> PERSON = Codecs.protobuf(Person.getDefaultInstance());
    static final Codec<Auction> AUCTION = Codecs.protobuf(Auction.getDefaultInstance());
    static final Codec<Bid> BID = Codecs.protobuf(Bid.getDefaultInstance());

    @Override
    public String name() {
        return "nexmark";
    }

    @Override
    public void define(Flow flow, Params params) {
        var events = flow.source(EVENTS, ID, Codecs.protobuf(Event.getDefaultInstance()));
        switch (params.text("query", "5")) {
            case "0" -> bids(events).sink("nexmark.bids", BID);
            case "1" -> Projections.inEuros(bids(events));
            case "2" -> Projections.selected(bids(events));
            case "3" ->
                Joins.localItems(flow, people(events), auctions(events), params.duration("within", Duration.ZERO));
            case "4" -> Sales.byCategory(events);
            case "5" ->
                BidWindows.hotItems(bids(events), window(params), params.duration("slide", Duration.ofSeconds(2)));
            case "6" -> Sales.bySeller(events);
            case "7" -> BidWindows.highestBids(bids(events), window(params));
            case "8" -> Joins.newSellers(flow, people(events), auctions(events), window(params));
            case "9" -> Sales.winningBids(events);
            case "11" -> BidWindows.sessions(bids(events), window(params));
            case "12" -> BidWindows.bidsPerBidder(bids(events), window(params));
            case "13" -> Joins.labelled(flow, bids(events));
            case "14" -> Projections.calculated(bids(events));
            case "15" -> Reports.byDay(bids(events));
            case "16" -> Reports.byChannel(bids(events));
            case "17" -> Reports.byAuction(bids(events));
            case "18" -> Reports.lastBids(bids(events));
            case "19" -> Reports.topBids(bids(events));
            case "20" -> Joins.expanded(flow, bids(events), auctions(events));
            case "21" -> Projections.channelIds(bids(events));
            case "22" -> Projections.directories(bids(events));
            default -> throw new IllegalArgumentException("parameter 'query' must be from 0 to 22, and not 10");
        }
    }

    private static Duration window(Params params) {
        return params.duration("window", Duration.ofSeconds(10));
    }

    private static KeyedStream<Long, Bid> bids(KeyedStream<Long, Event> events) {
        return events.filter(Event::hasBid).map(Event::getBid);
    }

    private static KeyedStream<Long, Person> people(KeyedStream<Long, Event> events) {
        return events.filter(Event::hasPerson).map(Event::getPerson);
    }

    private static KeyedStream<Long, Auction> auctions(KeyedStream<Long, Event> events) {
        return events.filter(Event::hasAuction).map(Event::getAuction);
    }
}
