package dev.tidewater.sim.whole;

import static java.util.stream.Collectors.groupingBy;

import dev.tidewater.testkit.workload.Baskets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/// Works out what [Baskets] must send for one key, with the JDK's collections.
final class RightBaskets {
    private final String key;
    private final Deque<Long> times = new ArrayDeque<>();
    private final Map<Long, Item> items = new TreeMap<>();
    private final NavigableSet<Long> timers = new TreeSet<>();
    private final List<Item> results = new ArrayList<>();

    private RightBaskets(String key) {
        this.key = key;
    }

    /// By sink.
    ///
    /// @param values in order of time
    static Map<String, List<Item>> of(List<Item> values) {
        Map<String, List<Item>> sinks = new HashMap<>();
        values.stream()
                .collect(groupingBy(Item::key))
                .forEach((key, own) -> Map.of(
                                Baskets.BASKETS, new RightBaskets(key).after(own),
                                Baskets.COLLECTED, windows(own),
                                Baskets.TRIPS, sessions(own))
                        .forEach((sink, results) -> sinks.computeIfAbsent(sink, _ -> new ArrayList<>())
                                .addAll(results)));
        return sinks;
    }

    private List<Item> after(List<Item> values) {
        for (Item item : values) {
            fireUntil(item.timeMs());
            expire(item.timeMs());
            if (item.value() % 2 == 0 && !times.isEmpty()) {
                timers.remove(times.getLast() + Baskets.TIMER_MS);
            }
            if (item.value() % 11 == 0) {
                times.clear();
                items.clear();
            }
            times.add(item.timeMs());
            if (times.size() > Baskets.MOST_TIMES) {
                times.removeFirst();
            }
            items.put(item.value() % 7, item);
            timers.add(item.timeMs() + Baskets.TIMER_MS);
            answer(item.timeMs());
        }
        fireUntil(Long.MAX_VALUE);
        return results;
    }

    private void fireUntil(long nowMs) {
        while (!timers.isEmpty() && timers.first() <= nowMs) {
            expire(timers.first());
            answer(timers.removeFirst());
        }
    }

    private void expire(long nowMs) {
        times.removeIf(timeMs -> timeMs + Baskets.LIFE_MS <= nowMs);
        items.values().removeIf(item -> item.timeMs() + Baskets.LIFE_MS <= nowMs);
    }

    private void answer(long nowMs) {
        List<Map.Entry<Long, Long>> entries = items.entrySet().stream()
                .map(entry -> Map.entry(entry.getKey(), entry.getValue().value()))
                .toList();
        results.add(new Item(nowMs, key, Baskets.hashOf(times, entries)));
    }

    private static List<Item> windows(List<Item> values) {
        Map<Long, List<Item>> byEnd = new TreeMap<>(values.stream()
                .collect(groupingBy(item -> (item.timeMs() / Baskets.WINDOW_MS + 1) * Baskets.WINDOW_MS)));
        return byEnd.entrySet().stream()
                .map(window -> resultOf(window.getKey(), window.getValue()))
                .toList();
    }

    private static List<Item> sessions(List<Item> values) {
        List<Item> closed = new ArrayList<>();
        int from = 0;
        for (int to = 1; to <= values.size(); to++) {
            long endMs = values.get(to - 1).timeMs() + Baskets.GAP_MS;
            if (to == values.size() || values.get(to).timeMs() >= endMs) {
                closed.add(resultOf(endMs, values.subList(from, to)));
                from = to;
            }
        }
        return closed;
    }

    private static Item resultOf(long timeMs, List<Item> all) {
        return new Item(
                timeMs,
                all.getFirst().key(),
                Baskets.hashOf(all.stream().map(Item::value).toList(), List.of()));
    }
}
