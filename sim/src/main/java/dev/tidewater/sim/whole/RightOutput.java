package dev.tidewater.sim.whole;

import static java.util.Objects.requireNonNull;

import dev.tidewater.sim.world.Scheduler;
import dev.tidewater.testkit.workload.Baskets;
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
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Works out what [WholeJob] must send, from the producers' records and the manual's rules alone. It shares the job's
/// arithmetic and none of the engine's code, and it knows nothing of lanes, savepoints or losses.
final class RightOutput {
    private static final long ACCOUNTS_DELAY_MS = 1_000;

    private final NavigableMap<Long, Integer> editions;
    private final NavigableMap<Long, Map<String, Long>> rates;
    private final Erasures erasures;
    private final Map<String, List<Item>> sinks = new LinkedHashMap<>();

    /// @param input gives a topic's records in the order of their timestamps
    /// @param editions the code's, by the time from which each is in force
    RightOutput(
            Function<String, List<Item>> input,
            NavigableMap<Long, Integer> editions,
            boolean hasExtras,
            Erasures erasures) {
        this.erasures = erasures;
        this.editions = editions;
        this.rates = versionsOf(
                input.apply(WholeJob.RATES), stampMs -> Math.ceilDiv(stampMs + WholeJob.RATES_DELAY_MS, 1_000) * 1_000);
        Map<String, List<Item>> accounts = input.apply(WholeJob.ACCOUNTS).stream()
                .map(change -> new Item(
                        effectOf(change, stampMs -> stampMs + ACCOUNTS_DELAY_MS), change.key(), change.value()))
                .collect(Collectors.groupingBy(Item::key));
        List<Item> orders = sturdy(input.apply(WholeJob.ORDERS));
        List<Item> parcels = sturdy(input.apply(WholeJob.PARCELS));
        List<Item> stirred = erasures.in(WholeJob.ORDERS, orders, own -> stirred(withTimers(own)));
        List<Item> shipped = erasures.in(WholeJob.PARCELS, parcels, own -> stirred(withTimers(own)));
        List<Item> windows =
                erasures.in(WholeJob.ORDERS, stirred, own -> windows(own, WholeJob.WINDOW_MS, WholeJob::stir));
        sinks.put(WholeJob.STIRRED, stirred);
        sinks.put(WholeJob.SHIPPED, shipped);
        sinks.put(
                WholeJob.BILLED,
                stirred.stream()
                        .map(item -> new Item(
                                item.timeMs(), item.key(), WholeJob.bill(item.value(), accountOf(item, accounts))))
                        .toList());
        sinks.put(WholeJob.WINDOWS, windows);
        sinks.put(
                WholeJob.TOTALS,
                erasures.in(
                        "groups",
                        byGroup(windows.stream()).toList(),
                        own -> windows(own, WholeJob.TOTAL_MS, Long::sum)));
        sinks.put(
                WholeJob.MERGED,
                erasures.in(
                        "merging",
                        byGroup(Stream.concat(stirred.stream(), shipped.stream()))
                                .toList(),
                        own -> stirred(own.stream())));
        sinks.put(
                WholeJob.REJECTS,
                Stream.concat(orders.stream(), parcels.stream())
                        .filter(RightOutput::isRejected)
                        .toList());
        if (hasExtras) {
            for (String sink : List.of(Baskets.BASKETS, Baskets.COLLECTED, Baskets.TRIPS)) {
                sinks.put(
                        sink,
                        erasures.in(
                                WholeJob.ORDERS,
                                stirred,
                                own -> requireNonNull(RightBaskets.of(own).get(sink))));
            }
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

    /// The row that an order is joined with: the last change by its time, unless the join has erased that since.
    private @Nullable Long accountOf(Item order, Map<String, List<Item>> changes) {
        return changes.getOrDefault(order.key(), List.of()).reversed().stream()
                .filter(change -> change.timeMs() <= order.timeMs())
                .findFirst()
                .filter(change ->
                        change.value() != Item.DELETED && change.timeMs() >= erasures.lastBy(order, "billing"))
                .map(Item::value)
                .orElse(null);
    }

    /// The rows of the run's first millisecond were there before the job, and count for all times.
    private static long effectOf(Item change, LongUnaryOperator effectMs) {
        return change.timeMs() == Scheduler.EPOCH_MS ? 0 : effectMs.applyAsLong(change.timeMs());
    }

    private static NavigableMap<Long, Map<String, Long>> versionsOf(List<Item> changes, LongUnaryOperator effectMs) {
        NavigableMap<Long, Map<String, Long>> versions = new TreeMap<>();
        versions.put(0L, Map.of());
        Map<String, Long> rows = new HashMap<>();
        for (Item change : changes) {
            change.applyTo(rows);
            versions.put(effectOf(change, effectMs), Map.copyOf(rows));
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
