package dev.tidewater.sim.invariant;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Headers;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.AdoptedSink;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.sim.log.Brokers;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Violation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// An adopted topic has each key's staged records once and in order, with their timestamps and headers. After a loss
/// it still has them all in order, but may have others between them.
///
/// A partition that the topic gains moves keys, so the records are put in the order in which they arrived.
public final class CopiesAreExact {
    private record Item(String value, long timestampMs, Headers headers) {}

    private final Brokers brokers;
    private final AdoptedSink sink;
    private final IdentityHashMap<Stored, Long> numbers = new IdentityHashMap<>();
    private final List<Integer> counts = new ArrayList<>();

    /// It watches the partitions that the adopted topic has by now.
    public CopiesAreExact(Brokers brokers, AdoptedSink sink) {
        this.brokers = brokers;
        this.sink = sink;
        onGrown();
    }

    public void onGrown() {
        List<SimPartition> all = brokers.partitions(sink.topic());
        for (SimPartition partition : all.subList(counts.isEmpty() ? 0 : counts.getLast(), all.size())) {
            partition.observe(record -> onCopy(partition, record));
        }
        counts.add(all.size());
    }

    private void onCopy(SimPartition partition, Stored record) {
        numbers.put(record, (long) numbers.size());
        byte[] key = Objects.requireNonNullElse(record.payload().key(), new byte[0]);
        int hash = KeyHash.of(key, 0, key.length) & Integer.MAX_VALUE;
        if (record.producer() != Stored.OUTSIDER
                && counts.stream()
                        .noneMatch(count -> hash % count == partition.name().index())) {
            throw new Violation(CopiesAreExact.class, "a key is misplaced in " + partition);
        }
    }

    /// The first, if there is any.
    public Optional<String> difference(boolean hasLostRecords) {
        Map<String, List<Item>> copied = new TreeMap<>();
        brokers.partitions(sink.topic()).stream()
                .flatMap(partition -> partition.records().stream())
                .filter(record -> record.producer() != Stored.OUTSIDER)
                .sorted(Comparator.comparing(numbers::get))
                .forEach(record -> add(copied, record, record.timestampMs()));
        Map<String, List<Item>> staged = new TreeMap<>();
        brokers.partitions(sink.staged()).stream()
                .flatMap(partition -> partition.records().stream())
                .forEach(record -> add(staged, record, timestampOf(record)));
        if (!hasLostRecords) {
            copied.keySet().forEach(key -> staged.putIfAbsent(key, List.of()));
        }
        for (Map.Entry<String, List<Item>> due : staged.entrySet()) {
            List<Item> found = copied.getOrDefault(due.getKey(), List.of());
            int within = countWithin(due.getValue(), found);
            if (hasLostRecords
                    ? within < due.getValue().size()
                    : !due.getValue().equals(found)) {
                return Optional.of(
                        "%s has %d records for the key %s, which are not the %d that were staged; it lacks %s"
                                .formatted(
                                        sink.topic(),
                                        found.size(),
                                        due.getKey(),
                                        due.getValue().size(),
                                        due.getValue().stream()
                                                .skip(within)
                                                .limit(1)
                                                .toList()));
            }
        }
        return Optional.empty();
    }

    private static OutputPosition positionOf(Stored staged) {
        return OutputPosition.read(Slice.of(staged.payload().headers().get(OutputPosition.HEADER)));
    }

    private static long timestampOf(Stored staged) {
        byte[] given = staged.payload().headers().get("tw.timestamp");
        return given == null ? positionOf(staged).timeMs() : Codecs.decode(Codecs.longs(), given);
    }

    private static void add(Map<String, List<Item>> byKey, Stored record, long timestampMs) {
        Headers headers =
                record.payload().allHeaders().filter(name -> !name.matches("tw|tw.timestamp|tidewater.staged"));
        byKey.computeIfAbsent(text(record.payload().key()), _ -> new ArrayList<>())
                .add(new Item(text(record.payload().value()), timestampMs, headers));
    }

    private static String text(byte @Nullable [] bytes) {
        return bytes == null ? "null" : HexFormat.of().formatHex(bytes);
    }

    /// How many of some items, from the first on, are among others in that order.
    private static int countWithin(List<Item> some, List<Item> all) {
        int found = 0;
        for (Item item : all) {
            found += found < some.size() && some.get(found).equals(item) ? 1 : 0;
        }
        return found;
    }
}
