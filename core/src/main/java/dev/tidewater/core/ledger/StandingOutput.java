package dev.tidewater.core.ledger;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Says that a [Rollback] abandons none of a lane's output. The replay has to give all of it again, also what is
/// doubted or passed over, so it may reject no input that has succeeded.
///
/// @param afterGeneration output of this generation and earlier ones may have been abandoned before
/// @param lost for each sink, how many records its bins are known to have sent, if it has gone back
public record StandingOutput(int afterGeneration, List<Map<Integer, Long>> lost) {
    /// Takes the counts from marks that the rollback is about to end, and from the rollback before it.
    public static StandingOutput of(LaneLedger ledger, @Nullable Rollback last, int sinks, IntPredicate hasGoneBack) {
        StandingOutput earlier = last == null ? null : last.standing();
        StandingOutput known =
                earlier != null ? earlier : new StandingOutput(last == null ? 0 : last.generation(), List.of());
        return new StandingOutput(
                known.afterGeneration,
                IntStream.range(0, sinks)
                        .mapToObj(sink -> hasGoneBack.test(sink) ? known.withMarks(ledger, sink) : known.lostIn(sink))
                        .toList());
    }

    private Map<Integer, Long> withMarks(LaneLedger ledger, int sink) {
        Map<Integer, Long> counts = new TreeMap<>(lostIn(sink));
        ledger.all().stream()
                .filter(bin -> ledger.marks().records(bin, sink) > 0)
                .forEach(bin -> counts.merge(bin, ledger.marks().records(bin, sink), Math::max));
        return counts;
    }

    /// It is empty for a sink that an upgrade has added since.
    public Map<Integer, Long> lostIn(int sink) {
        return sink < lost.size() ? lost.get(sink) : Map.of();
    }
}
