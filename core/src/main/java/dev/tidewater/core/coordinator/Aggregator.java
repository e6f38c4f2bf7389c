package dev.tidewater.core.coordinator;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.message.WorkerMessage.Frontiers;
import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.Clock;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.Signer;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/// Turns the writers' frontier reports into the exchanges' frontier records, and their wants into ticks.
final class Aggregator {
    /// The leader gets about this many reports a millisecond at most, however many writers there are.
    private static final int REPORTS_PER_MS = 30;

    private static final long LEAST_INTERVAL_MS = 5;

    private final Layout layout;
    private final Clock clock;
    private final SortedMap<Integer, ExchangeFrontier> exchanges = new TreeMap<>();
    /// For each exchange, itself and all those before it, whose frontiers it needs.
    private final Map<Integer, List<ExchangeFrontier>> needs = new HashMap<>();

    private final Every rounds = new Every(1);
    private final Every expiries = new Every(1_000);
    private long intervalMs = LEAST_INTERVAL_MS;

    Aggregator(Layout layout, Log log, Clock clock) {
        this.layout = layout;
        this.clock = clock;
        Signer signer = new Signer(layout.spec());
        Map<LaneId, Ticker> tickers = new HashMap<>();
        Function<LaneId, Ticker> tickerOf = id -> tickers.computeIfAbsent(
                id,
                lane -> new Ticker(lane, log.appender(layout.stage(lane.stage()).partition(lane.index())), signer));
        for (Stage stage : layout.stages()) {
            if (stage.kind() == Stage.Kind.EXCHANGE) {
                exchanges.put(stage.index(), new ExchangeFrontier(layout, stage, log, signer, tickerOf));
            }
        }
        exchanges
                .keySet()
                .forEach(stage -> needs.put(stage, upTo(stage).distinct().toList()));
    }

    private Stream<ExchangeFrontier> upTo(int stage) {
        Stream<ExchangeFrontier> earlier = layout.stages().stream()
                .filter(upstream -> upstream.channels().contains(new Channel.Exchange(stage)))
                .flatMap(upstream -> upTo(upstream.index()));
        return Stream.concat(earlier, Stream.ofNullable(exchanges.get(stage)));
    }

    /// The least time between two of a writer's reports.
    long intervalMs() {
        return intervalMs;
    }

    void scaleTo(int writers) {
        intervalMs = Math.max(LEAST_INTERVAL_MS, writers / REPORTS_PER_MS);
    }

    void onReport(Frontiers report) {
        for (WorkerMessage.Frontier frontier : report.frontiers()) {
            ExchangeFrontier exchange = exchanges.get(frontier.exchange());
            if (exchange != null) {
                exchange.onReport(frontier);
            }
        }
        for (WorkerMessage.Want want : report.wants()) {
            needs.getOrDefault(want.exchange(), List.of()).forEach(each -> each.onWant(want.timeMs(), clock.nowMs()));
        }
    }

    /// Runs at most one round a millisecond. Returns whether it appended anything.
    boolean doWork() {
        long nowMs = clock.nowMs();
        if (!rounds.isDue(nowMs)) {
            return false;
        }
        if (expiries.isDue(nowMs)) {
            exchanges.values().forEach(exchange -> exchange.expireWants(nowMs));
        }
        boolean worked = false;
        for (ExchangeFrontier exchange : exchanges.values()) {
            worked |= exchange.round(intervalMs, nowMs, clock.wallMs());
        }
        return worked;
    }

    long idleMs() {
        long idleMs = Long.MAX_VALUE;
        for (ExchangeFrontier exchange : exchanges.values()) {
            idleMs = Math.min(idleMs, exchange.idleMs(intervalMs, clock.nowMs(), clock.wallMs()));
        }
        return idleMs;
    }

    Collection<ExchangeFrontier> exchanges() {
        return exchanges.values();
    }
}
