package dev.tidewater.sim.invariant;

import dev.tidewater.core.logbook.Outcome;
import dev.tidewater.sim.log.Brokers;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.workload.Counting;
import dev.tidewater.sim.workload.Counting.Input;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;

/// After going back, [Counting]'s results are those of a run over the input that is left. It works them out from the
/// logs alone, with none of the engine's rules.
///
/// An input's last answer in a sink stands. Every other record there has to be among those listed as abandoned,
/// or be a listed repeat that an earlier answer of its key has made necessary.
public final class SurvivorsCount implements Invariant {
    private final Counting workload;
    private final List<Input> sent;
    private final Brokers brokers;
    private final List<Outcome.Sent> abandoned;
    private final List<Outcome.Sent> repeated;
    private final Set<Input> survivors;

    public SurvivorsCount(Counting workload, Brokers brokers, List<Outcome> outcomes) {
        this.workload = workload;
        this.sent = workload.inputs();
        this.brokers = brokers;
        this.abandoned =
                outcomes.stream().flatMap(each -> each.abandoned().stream()).toList();
        this.repeated =
                outcomes.stream().flatMap(each -> each.repeated().stream()).toList();
        this.survivors = workload.survivors(brokers);
    }

    public void demand() {
        sent.stream().flatMap(input -> input.sinks().stream()).distinct().forEach(this::demandIn);
    }

    private void demandIn(String sink) {
        Map<Input, List<Answer>> answers = answersIn(sink);
        List<Input> inputs =
                sent.stream().filter(input -> input.sinks().contains(sink)).toList();
        dropNeededRepeats(answers);
        boolean hasLostInput = !survivors.containsAll(inputs);
        Map<String, List<Long>> counts = new TreeMap<>();
        for (Input input : inputs) {
            List<Answer> own = answers.getOrDefault(input, new ArrayList<>());
            if (survivors.contains(input)) {
                if (own.isEmpty()) {
                    throw broken("%s has no output for %s, which has survived".formatted(sink, input));
                }
                counts.computeIfAbsent(input.key(), _ -> new ArrayList<>())
                        .add(own.removeLast().count());
            }
            if (!own.isEmpty() && !hasLostInput) {
                throw broken("%s is answered again though no original was lost: %s".formatted(input, own));
            }
            own.stream()
                    .filter(answer -> !answer.isAmong(abandoned))
                    .findFirst()
                    .ifPresent(answer -> {
                        throw broken(
                                "%s to %s does not stand, but is not among %s".formatted(answer, input, abandoned));
                    });
        }
        counts.forEach((key, found) -> {
            if (!found.stream()
                    .sorted()
                    .toList()
                    .equals(LongStream.rangeClosed(1, found.size()).boxed().toList())) {
                throw broken(
                        "%s counts the %d surviving inputs of key %s as %s".formatted(sink, found.size(), key, found));
            }
        });
    }

    private void dropNeededRepeats(Map<Input, List<Answer>> answers) {
        Map<String, List<Answer>> byKey = new HashMap<>();
        answers.forEach((input, own) ->
                byKey.computeIfAbsent(input.key(), _ -> new ArrayList<>()).addAll(own));
        answers.forEach((input, own) -> {
            Answer last = own.getLast();
            own.removeIf(old -> !old.equals(last)
                    && old.count() == last.count()
                    && old.isAmong(repeated)
                    && byKey.getOrDefault(input.key(), List.of()).stream()
                            .anyMatch(other -> other.offset() > old.offset() && other.count() < old.count()));
        });
    }

    private Map<Input, List<Answer>> answersIn(String sink) {
        Map<Input, List<Answer>> answers = new HashMap<>();
        for (SimPartition partition : brokers.partitions(sink)) {
            for (Stored record : partition.records()) {
                answers.computeIfAbsent(workload.inputOf(record.payload()), _ -> new ArrayList<>())
                        .add(Answer.of(partition, record));
            }
        }
        return answers;
    }
}
