package dev.tidewater.sim.whole;

import static java.util.Objects.requireNonNull;

import dev.tidewater.sim.world.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/// Works out what [WholeJob] must send, from the producers' records and the manual's rules alone. It shares the job's
/// arithmetic and none of the engine's code, and it knows nothing of lanes, savepoints or losses.
final class RightOutput {
    private static final long ACCOUNTS_DELAY_MS = 1_000;

    private final NavigableMap<Long, Integer> editions;
    private final NavigableMap<Long, Map<String, Long>> rates;
    private final Map<String, List<Item>> sinks = new LinkedHashMap<>();

    /// @param input gives a topic's records in the order of their timestamps
    /// @param editions the code's, by the time from which each is in force
    RightOutput(Function<String, List<Item>> input, NavigableMap<Long, Integer> editions, boolean hasExtras) {
        this.editions = editions;
        this.rates = versionsOf(
                input.apply(WholeJob.RATES), stampMs -> Math.ceilDiv(stampMs + WholeJob.RATES_DELAY_MS, 1_000) * 1_000);
        var accounts = versionsOf(input.apply(WholeJob.ACCOUNTS), stampMs -> stampMs + ACCOUNTS_DELAY_MS);
        List<Item> orders = sturdy(input.apply(WholeJob.ORDERS));
        List<Item> parcels = sturdy(input.apply(WholeJob.PARCELS));
        List<Item> stirred = stirred(withTimers(orders));
        List<Item> shipped = stirred(withTimers(parcels));
        List<Item> windows = windows(stirred, WholeJob.WINDOW_MS, WholeJob::stir);
        sinks.put(WholeJob.STIRRED, stirred);
        sinks.put(WholeJob.SHIPPED, shipped);
        sinks.put(
                WholeJob.BILLED,
                stirred.stream()
                        .map(item -> new Item(
                                item.timeMs(),
                                item.key(),
                                WholeJob.bill(item.value(), at(accounts, item).get(item.key()))))
                        .toList());
        sinks.put(WholeJob.WINDOWS, windows);
        sinks.put(WholeJob.TOTALS, windows(byGroup(windows.stream()).toList(), WholeJob.TOTAL_MS, Long::sum));
        sinks.put(WholeJob.MERGED, stirred(byGroup(Stream.concat(stirred.stream(), shipped.stream()))));
        sinks.put(
                WholeJob.REJECTS,
                Stream.concat(orders.stream(), parcels.stream())
                        .filter(RightOutput::isRejected)
                        .toList());
        if (hasExtras) {
            sinks.putAll(RightBaskets.of(stirred));
        }
    }

    /// Leaves out the values that [Retries] accounts for.
    static List<Item> sturdy(List<Item> items) {
        return items.stream().filter(item -> !Retries.isFragile(item.value())).toList();
    }

    /// Those that are not compacted.
    Set<String> sinks() {
        return sinks.keySet();
    }

    /// The records of a sink that is not compacted, with each key's in their order.
    List<Item> in(String sink) {
        return requireNonNull(sinks.get(sink));
    }

    /// The rows with which the compacted sink ends.
    Map<String, Long> latest() {
        Map<String, Long> rows = new TreeMap<>();
        for (Item item : in(WholeJob.MERGED)) {
            long value = item.value();
            new Item(
                            item.timeMs(),
                            WholeJob.latestKeyOf(item.key(), value),
                            WholeJob.deletes(value) ? Item.DELETED : value)
                    .applyTo(rows);
        }
        return rows;
    }

    /// The rows of the run's first millisecond were there before the job, and count for all times.
    private static NavigableMap<Long, Map<String, Long>> versionsOf(List<Item> changes, LongUnaryOperator effectMs) {
        NavigableMap<Long, Map<String, Long>> versions = new TreeMap<>();
        versions.put(0L, Map.of());
        Map<String, Long> rows = new HashMap<>();
        for (Item change : changes) {
            change.applyTo(rows);
            versions.put(
                    change.timeMs() == Scheduler.EPOCH_MS ? 0 : effectMs.applyAsLong(change.timeMs()),
                    Map.copyOf(rows));
        }
        return versions;
    }

    private static <T> T at(NavigableMap<Long, T> versions, Item item) {
        return requireNonNull(versions.floorEntry(item.timeMs())).getValue();
    }

    private static boolean isRejected(Item event) {
        return event.key().isEmpty() || event.value() < 0;
    }

    private static Stream<Item> withTimers(List<Item> events) {
        return events.stream()
                .filter(event -> !isRejected(event))
                .flatMap(event -> WholeJob.setsTimer(event.value())
                        ? Stream.of(event, new Item(event.timeMs() + WholeJob.TIMER_MS, event.key(), event.value()))
                        : Stream.of(event));
    }

    private static Stream<Item> byGroup(Stream<Item> items) {
        return items.map(item -> new Item(item.timeMs(), WholeJob.groupOf(item.value()), item.value()));
    }

    private List<Item> stirred(Stream<Item> calls) {
        Map<String, Long> state = new HashMap<>();
        List<Item> results = new ArrayList<>();
        for (Item call : calls.sorted(Comparator.comparingLong(Item::timeMs)).toList()) {
            long next = WholeJob.step(
                    state.getOrDefault(call.key(), 0L),
                    call.value(),
                    call.timeMs(),
                    WholeJob.sumOf(at(rates, call)),
                    at(editions, call));
            state.put(call.key(), next);
            results.add(new Item(call.timeMs(), call.key(), next));
        }
        return results;
    }

    private static List<Item> windows(List<Item> items, long sizeMs, LongBinaryOperator add) {
        Map<Long, Map<String, Long>> byEnd = new TreeMap<>();
        for (Item item : items) {
            byEnd.computeIfAbsent((item.timeMs() / sizeMs + 1) * sizeMs, _ -> new TreeMap<>())
                    .merge(item.key(), item.value(), add::applyAsLong);
        }
        List<Item> results = new ArrayList<>();
        byEnd.forEach((endMs, totals) -> totals.forEach((key, total) -> results.add(new Item(endMs, key, total))));
        return results;
    }
}
