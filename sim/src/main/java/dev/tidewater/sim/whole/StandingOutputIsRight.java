package dev.tidewater.sim.whole;

import dev.tidewater.core.log.Slice;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.sim.invariant.Standing;
import dev.tidewater.sim.log.Brokers;
import dev.tidewater.sim.log.Cleaner;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Scheduler;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// The output that stands equals the [RightOutput] of the input that has survived. Nothing that a command reports, such
/// as a gap, excuses a difference.
///
/// @param standings what the counts of each job that has accepted a loss say
record StandingOutputIsRight(Brokers brokers, List<Standing> standings) {
    /// The earliest difference in the first sink that has one.
    Optional<String> differenceFrom(RightOutput right) {
        return right.sinks().stream()
                .flatMap(sink -> differenceIn(sink, right.in(sink)).stream())
                .findFirst()
                .or(() -> differenceOfLatest(right.latest()));
    }

    Optional<String> differenceIn(String sink, List<Item> right) {
        return difference(sink, byKey(sink, standingIn(sink)), byKey(sink, right));
    }

    /// A record that is sent again after a loss may lie behind later ones, so a consumer goes by the ordinals.
    List<Item> standingIn(String sink) {
        Stream<Stored> records = brokers.partitions(sink).stream()
                .flatMap(partition -> partition.records().stream()
                        .filter(record -> standings.stream()
                                .allMatch(standing ->
                                        standing.of(partition.name(), record.offset()) == Standing.Verdict.STANDS)));
        Comparator<Stored> byOrdinal = Comparator.comparing(
                StandingOutputIsRight::positionOf,
                Comparator.comparingInt(OutputPosition::incarnation).thenComparingLong(OutputPosition::ordinal));
        return (standings.isEmpty() ? records : records.sorted(byOrdinal))
                .map(record -> Item.of(positionOf(record).timeMs(), record.payload()))
                .toList();
    }

    static OutputPosition positionOf(Stored record) {
        return OutputPosition.read(Slice.of(record.payload().headers().get(OutputPosition.HEADER)));
    }

    /// When and where a record is rejected depends on the lanes.
    private static Map<String, List<Item>> byKey(String sink, List<Item> items) {
        Stream<Item> compared = sink.equals(WholeJob.REJECTS)
                ? RightOutput.sturdy(items).stream()
                        .map(item -> new Item(Scheduler.EPOCH_MS, item.key(), item.value()))
                        .sorted(Comparator.comparingLong(Item::value))
                : items.stream();
        return compared.collect(Collectors.groupingBy(Item::key));
    }

    private static Optional<String> difference(
            String sink, Map<String, List<Item>> found, Map<String, List<Item>> right) {
        NavigableMap<Long, String> byTime = new TreeMap<>();
        for (String key : differingKeys(found, right)) {
            List<Item> has = found.getOrDefault(key, List.of());
            List<Item> due = right.getOrDefault(key, List.of());
            int equal = Arrays.mismatch(has.toArray(), due.toArray());
            byTime.putIfAbsent(
                    (equal < due.size() ? due : has).get(equal).timeMs(),
                    "%s has %s for '%s' after %d records, and should have %s"
                            .formatted(
                                    sink,
                                    has.stream().skip(equal).limit(3).toList(),
                                    key,
                                    equal,
                                    due.stream().skip(equal).limit(3).toList()));
        }
        return byTime.values().stream().findFirst();
    }

    private Optional<String> differenceOfLatest(Map<String, Long> right) {
        Map<String, Long> rows = new HashMap<>();
        for (SimPartition partition : brokers.partitions(WholeJob.LATEST)) {
            partition.records().stream()
                    .filter(record -> !Cleaner.hasRemoved(partition, record))
                    .forEach(record -> Item.of(0, record.payload()).applyTo(rows));
        }
        return differingKeys(rows, right).stream()
                .findFirst()
                .map(key -> "%s ends with %s for '%s', and should with %s"
                        .formatted(WholeJob.LATEST, rows.get(key), key, right.get(key)));
    }

    private static <T> List<String> differingKeys(Map<String, T> one, Map<String, T> other) {
        return Stream.concat(one.keySet().stream(), other.keySet().stream())
                .distinct()
                .filter(key -> !Objects.equals(one.get(key), other.get(key)))
                .sorted()
                .toList();
    }
}
