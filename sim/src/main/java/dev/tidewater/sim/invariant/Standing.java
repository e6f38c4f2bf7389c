package dev.tidewater.sim.invariant;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.logbook.OutputCount;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.sim.log.Brokers;
import dev.tidewater.sim.log.Stored;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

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
    }

    /// Whether a record is from the same job and layout as a count.
    public static boolean isInSeriesOf(OutputCount count, Stored record) {
        OutputPosition at = positionOf(record);
        return at.incarnation() == count.incarnation()
                && (at.incarnation() != 0 || (record.offset() >= count.fromOffset() && at.timeMs() >= count.fromMs()));
    }

    private static OutputPosition positionOf(Stored record) {
        return OutputPosition.read(Slice.of(record.payload().headers().get(OutputPosition.HEADER)));
    }

    private static Verdict ofLast(OutputPosition at, OutputCount count) {
        if (at.ordinal() < count.count()) {
            return Verdict.STANDS;
        }
        return at.timeMs() < count.reachedMs() ? Verdict.ABANDONED : Verdict.UNCOUNTED;
    }

    /// A record that no count is of stands.
    public Verdict of(Partition sink, long offset) {
        return verdicts.getOrDefault(new Place(sink, offset), Verdict.STANDS);
    }
}
