package dev.tidewater.core.ledger;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidewater.core.model.Stage;
import dev.tidewater.internal.guard.InputId;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Says that a [Rollback] abandons none of a lane's output. The replay has to give all of it again, also what is
/// doubted or passed over, so it may reject no input that has succeeded.
///
/// @param afterGeneration output of this generation and earlier ones may have been abandoned before
/// @param lost for each sink, how many records its bins are known to have sent, if it has gone back. They go
///     by the [Stage#strandNumber] that each would have in lane 0.
/// @param uncounted null unless output has been lost, some of which no mark may have counted
public record StandingOutput(
        int afterGeneration,
        List<Map<Integer, Long>> lost,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Uncounted uncounted) {
    /// Any input up to a time may have been answered, except those that were stuck then.
    public record Uncounted(long throughMs, List<InputId> stuck) {}

    /// Takes the counts from marks that the rollback is about to end, and from the rollback before it.
    ///
    /// @param lostThroughMs the latest time that any of the lane's lost output can have, if there is some
    public static StandingOutput of(
            LaneLedger ledger,
            @Nullable Rollback last,
            Stage stage,
            IntPredicate hasGoneBack,
            OptionalLong lostThroughMs) {
        StandingOutput earlier = last == null ? null : last.standing();
        StandingOutput known =
                earlier != null ? earlier : new StandingOutput(last == null ? 0 : last.generation(), List.of(), null);
        return new StandingOutput(
                known.afterGeneration,
                IntStream.range(0, stage.series().sinks())
                        .mapToObj(sink ->
                                hasGoneBack.test(sink) ? known.withMarks(ledger, stage, sink) : known.lostIn(sink))
                        .toList(),
                lostThroughMs.isPresent() ? known.through(lostThroughMs.getAsLong(), ledger) : known.uncounted);
    }

    private Uncounted through(long timeMs, LaneLedger ledger) {
        return new Uncounted(
                uncounted == null ? timeMs : Math.max(timeMs, uncounted.throughMs),
                ledger.stuck()
                        .open()
                        .filter(input -> !input.phase().isCountedOn() && !mayHaveAnswered(input.id()))
                        .map(StuckInput::id)
                        .toList());
    }

    /// Whether the input may have had output that is lost without a trace.
    public boolean mayHaveAnswered(InputId input) {
        return uncounted != null && input.timeMs() <= uncounted.throughMs && !uncounted.stuck.contains(input);
    }

    private Map<Integer, Long> withMarks(LaneLedger ledger, Stage stage, int sink) {
        Map<Integer, Long> counts = new TreeMap<>(lostIn(sink));
        stage.series()
                .in(sink)
                .forEach(series -> ledger.all().stream()
                        .filter(bin -> ledger.marks().records(bin, series) > 0)
                        .forEach(bin -> counts.merge(
                                stage.strandNumber(0, bin, stage.series().strand(series)),
                                ledger.marks().records(bin, series),
                                Math::max)));
        return counts;
    }

    /// It is empty for a sink that an upgrade has added since.
    public Map<Integer, Long> lostIn(int sink) {
        return sink < lost.size() ? lost.get(sink) : Map.of();
    }
}
