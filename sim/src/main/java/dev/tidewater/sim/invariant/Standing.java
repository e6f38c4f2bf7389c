package dev.tidewater.sim.invariant;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.logbook.OutputCount;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.sim.log.Brokers;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Violation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/// What a consumer that follows the manual makes of each record in the sinks, after an accepted loss.
public final class Standing {
    public enum Verdict {
        STANDS,
        ABANDONED,
        UNCOUNTED
    }

    private record Place(Partition sink, long offset) {}

    private final Map<Place, Verdict> verdicts = new HashMap<>();

    public Standing(List<OutputCount> counts, Brokers brokers) {
        for (OutputCount count : counts) {
            Partition sink = new Partition(count.topic(), count.partition());
            Set<Long> later = new HashSet<>();
            for (Stored record : brokers.partition(sink).records().reversed()) {
                OutputPosition at = positionOf(record);
                if (at.stage() == count.stage() && at.bin() == count.bin() && isInSeriesOf(count, record)) {
                    verdicts.put(
                            new Place(sink, record.offset()),
                            later.add(at.ordinal()) ? ofLast(at, count) : Verdict.ABANDONED);
                }
            }
        }
        counts.stream()
                .collect(Collectors.groupingBy(OutputCount::topic))
                .forEach((topic, own) -> brokers.partitions(topic).forEach(sink -> demandCounts(sink, own)));
    }

    /// A layout that has any counts needs one for each of its records.
    private void demandCounts(SimPartition sink, List<OutputCount> counts) {
        for (Stored record : sink.records()) {
            if (verdicts.containsKey(new Place(sink.name(), record.offset()))) {
                continue;
            }
            OutputPosition at = positionOf(record);
            List<OutputCount> own = counts.stream()
                    .filter(count -> count.incarnation() == at.incarnation())
                    .toList();
            boolean isEarlier = own.stream()
                    .anyMatch(count -> count.partition() == sink.name().index()
                            && count.stage() == at.stage()
                            && !isInSeriesOf(count, record));
            if (!own.isEmpty() && !isEarlier) {
                throw new Violation(Standing.class, "%s at %d of %s has no count".formatted(at, record.offset(), sink));
            }
        }
    }

    /// Whether a record is from the same job and layout as a count.
    public static boolean isInSeriesOf(OutputCount count, Stored record) {
        OutputPosition at = positionOf(record);
        return at.incarnation() == count.incarnation()
                && (at.incarnation() != 0 || (record.offset() >= count.fromOffset() && at.timeMs() >= count.fromMs()));
    }

    static OutputPosition positionOf(Stored record) {
        return OutputPosition.read(Slice.of(record.payload().headers().get(OutputPosition.HEADER)));
    }

    private static Verdict ofLast(OutputPosition at, OutputCount count) {
        if (count.abandoned().stream()
                .anyMatch(each -> at.generation() <= each.generation()
                        && each.fromOrdinal() <= at.ordinal()
                        && at.ordinal() < each.toOrdinal())) {
            return Verdict.ABANDONED;
        }
        if (at.ordinal() < count.count()) {
            return Verdict.STANDS;
        }
        return at.timeMs() < count.reachedMs() ? Verdict.ABANDONED : Verdict.UNCOUNTED;
    }

    /// A record of a layout that has no counts stands.
    public Verdict of(Partition sink, long offset) {
        return verdicts.getOrDefault(new Place(sink, offset), Verdict.STANDS);
    }
}
