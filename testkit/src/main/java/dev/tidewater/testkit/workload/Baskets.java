package dev.tidewater.testkit.workload;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Elements;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.ListState;
import dev.tidewater.api.SortedEntries;
import dev.tidewater.api.SortedMapState;
import dev.tidewater.api.State;
import dev.tidewater.api.Timers;
import dev.tidewater.api.Windows;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/// A part of a job that has a list and a sorted map with a time to live, deleted timers, and windows and sessions that
/// collect their values. Each result is a hash of all that it has read.
public final class Baskets implements KeyedFunction<String, Long, Long> {
    public static final String BASKETS = "baskets";
    public static final String COLLECTED = "collected";
    public static final String TRIPS = "trips";

    public static final long LIFE_MS = 2_502;
    public static final long TIMER_MS = 1_302;
    public static final long WINDOW_MS = 3_000;
    public static final long GAP_MS = 1_002;
    public static final int MOST_TIMES = 4;

    private static final ListState<Long> TIMES = new ListState<>("times", Codecs.longs());
    private static final SortedMapState<Long, Long> ITEMS =
            new SortedMapState<>("items", Codecs.longs(), Codecs.longs());

    /// Three of these fill a page.
    private static final Codec<Long> PADDED =
            Codecs.mapped(Codecs.strings(), text -> Long.valueOf(text.strip()), value -> value + " ".repeat(400));

    private Baskets() {}

    public static void addTo(KeyedStream<String, Long> values, Codec<Long> inSinks) {
        Duration life = Duration.ofMillis(LIFE_MS);
        values.process(BASKETS, new Baskets(), TIMES.expiresAfter(life), ITEMS.expiresAfter(life))
                .sink(BASKETS, inSinks);
        values.collect(COLLECTED, Windows.tumbling(Duration.ofMillis(WINDOW_MS)), PADDED)
                .map(window -> hashOf(window.value(), List.of()))
                .sink(COLLECTED, inSinks);
        values.collectSessions(TRIPS, Duration.ofMillis(GAP_MS), PADDED)
                .map(session -> hashOf(session.value(), List.of()))
                .sink(TRIPS, inSinks);
    }

    public static long hashOf(Iterable<Long> list, Iterable<Map.Entry<Long, Long>> map) {
        long hash = 1;
        for (long element : list) {
            hash = OperatorsJob.stir(hash, element);
        }
        for (Map.Entry<Long, Long> entry : map) {
            hash = OperatorsJob.stir(OperatorsJob.stir(hash, entry.getKey()), entry.getValue());
        }
        return hash >>> 20;
    }

    @Override
    public List<State> states() {
        return List.of(TIMES, ITEMS, Timers.DELETABLE);
    }

    @Override
    public void onEvent(Long value, Context<String, Long> context) {
        Elements<Long> times = context.list(TIMES);
        SortedEntries<Long, Long> items = context.map(ITEMS);
        if (value % 2 == 0 && !times.isEmpty()) {
            context.deleteTimer(times.getLast() + TIMER_MS, 0);
        }
        if (value % 11 == 0) {
            times.clear();
            items.clear();
        }
        times.add(context.timeMs());
        if (times.size() > MOST_TIMES) {
            times.removeFirst();
        }
        items.put(value % 7, value);
        context.setTimer(context.timeMs() + TIMER_MS, 0);
        onTimer(0, context);
    }

    @Override
    public void onTimer(long tag, Context<String, Long> context) {
        context.emit(hashOf(context.list(TIMES), context.map(ITEMS)));
    }
}
