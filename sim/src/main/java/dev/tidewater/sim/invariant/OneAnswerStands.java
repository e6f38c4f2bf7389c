package dev.tidewater.sim.invariant;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.logbook.Outcome;
import dev.tidewater.core.logbook.OutputCount;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.sim.log.Brokers;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.workload.Counting;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/// Once a job is at rest after its losses, the manual's rule decides about every record. It leaves as many as the bins
/// have counted, at most one of them for each input, and abandons only what an acceptance has listed. Only an input
/// that the operator has given up may have two. Each key's standing records are in the order of their ordinals.
public final class OneAnswerStands implements Invariant {
    private record Answer(String sink, String input) {}

    private record Key(Partition sink, int incarnation, int stage, int bin, String bytes) {}

    private final Map<Key, Long> lastOrdinals = new LinkedHashMap<>();
    private final Brokers brokers;
    private final List<Outcome> outcomes;
    private final KeptStateCounts kept;
    private final Standing standing;
    private final Map<Partition, Long> counted = new LinkedHashMap<>();
    private final Set<Answer> answers = new HashSet<>();

    public OneAnswerStands(List<OutputCount> counts, Brokers brokers, List<Outcome> outcomes, KeptStateCounts kept) {
        this.kept = kept;
        this.brokers = brokers;
        this.outcomes = outcomes;
        this.standing = new Standing(counts, brokers);
        counts.forEach(each -> counted.merge(new Partition(each.topic(), each.partition()), each.count(), Long::sum));
    }

    public void demand() {
        counted.forEach((sink, count) -> {
            long found = brokers.partition(sink).records().stream()
                    .filter(record -> stands(sink, record))
                    .count();
            if (found != count
                    && outcomes.stream().noneMatch(each -> each.gaps().contains(sink))) {
                throw broken("%d records stand in %s, but its bins count %d".formatted(found, sink, count));
            }
        });
    }

    private boolean stands(Partition sink, Stored record) {
        String text = new String(requireNonNull(record.payload().value()), UTF_8);
        Standing.Verdict verdict = standing.of(sink, record.offset());
        String fault = switch (verdict) {
            case STANDS ->
                !isInOrder(sink, record)
                        ? "stands behind a later output of its key"
                        : isFirstAnswer(sink, text) || kept.isGivenUp(sink, record)
                                ? null
                                : "is a second answer that stands";
            case ABANDONED ->
                isListed(sink, record.offset(), Outcome::abandoned) || isListedRepeat(sink, record)
                        ? null
                        : "is abandoned, but not listed";
            case UNCOUNTED -> "is still not counted";
        };
        if (fault != null) {
            throw broken("'%s' at %d of %s %s".formatted(text, record.offset(), sink, fault));
        }
        return verdict == Standing.Verdict.STANDS;
    }

    /// Questions for state have no numbers to be told apart by.
    private boolean isFirstAnswer(Partition sink, String text) {
        return text.startsWith(Counting.QUESTION) || answers.add(new Answer(sink.topic(), text.split(" ", 2)[0]));
    }

    private boolean isInOrder(Partition sink, Stored record) {
        long ordinal = Standing.positionOf(record).ordinal();
        return lastOrdinals.merge(keyOf(sink, record), ordinal, Math::max) == ordinal;
    }

    private static Key keyOf(Partition sink, Stored record) {
        OutputPosition at = Standing.positionOf(record);
        return new Key(
                sink,
                at.incarnation(),
                at.stage(),
                at.bin(),
                Arrays.toString(record.payload().key()));
    }

    /// An earlier output of its key has to have come between the record and its equal.
    private boolean isListedRepeat(Partition sink, Stored record) {
        long ordinal = Standing.positionOf(record).ordinal();
        return isListed(sink, record.offset(), Outcome::repeated)
                && brokers.partition(sink).recordsFrom(record.offset()).stream()
                        .filter(later -> keyOf(sink, later).equals(keyOf(sink, record)))
                        .dropWhile(later -> Standing.positionOf(later).ordinal() >= ordinal)
                        .anyMatch(later -> Arrays.equals(
                                later.payload().value(), record.payload().value()));
    }

    private boolean isListed(Partition sink, long offset, Function<Outcome, List<Outcome.Sent>> list) {
        return outcomes.stream()
                .flatMap(outcome -> list.apply(outcome).stream())
                .anyMatch(sent -> sent.sink().equals(sink) && sent.offsets().contains(offset));
    }
}
