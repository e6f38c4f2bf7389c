package dev.tidewater.sim.invariant;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidewater.sim.log.Brokers;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.workload.Counting;
import dev.tidewater.sim.workload.Counting.Input;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/// What holds of [Counting]'s output although logs have gone back.
public final class OutputGoesOn implements Invariant {
    private record Output(String sink, int number) {}

    private final List<Input> inputs;
    private final Map<Output, Integer> copies = new HashMap<>();
    private final Map<String, Long> counts = new HashMap<>();

    /// Takes the sinks as they are now.
    public OutputGoesOn(Counting workload, Brokers brokers) {
        inputs = workload.inputs();
        inputs.stream()
                .flatMap(input -> input.sinks().stream())
                .distinct()
                .flatMap(sink -> brokers.partitions(sink).stream())
                .forEach(this::count);
    }

    /// A copy does not count if an earlier answer of its key has come behind the one before it.
    private void count(SimPartition sink) {
        Map<String, NavigableMap<Long, Integer>> inOrder = new HashMap<>();
        Set<String> overtaken = new HashSet<>();
        for (Stored record : sink.records()) {
            String text = new String(requireNonNull(record.payload().value()), UTF_8);
            String[] words = text.split(" ", 2);
            int number = Integer.parseInt(words[0]);
            long count = Long.parseLong(words[1]);
            String key = inputs.get(number).key();
            copies.merge(new Output(sink.name().topic(), number), overtaken.remove(text) ? 0 : 1, Integer::sum);
            counts.merge(key, count, Math::max);
            NavigableMap<Long, Integer> answers = inOrder.computeIfAbsent(key, _ -> new TreeMap<>());
            answers.tailMap(count, false).forEach((later, input) -> overtaken.add(input + " " + later));
            answers.tailMap(count, false).clear();
            answers.put(count, number);
        }
    }

    /// Each of these inputs has its output in each of its sinks, and no more often than `mostCopies`.
    public void demand(Predicate<Input> which, int mostCopies) {
        for (Input input : inputs.stream().filter(which).toList()) {
            for (String sink : input.sinks()) {
                int found = copies.getOrDefault(new Output(sink, input.number()), 0);
                if (found < 1 || found > mostCopies) {
                    throw broken("%s has %d outputs for %s".formatted(sink, found, input));
                }
            }
        }
    }

    /// None of a sink's outputs comes twice, among those of these inputs.
    public void demandNoRepeats(String sink, Predicate<Input> which) {
        long repeated = copies.entrySet().stream()
                .filter(output -> output.getKey().sink().equals(sink) && output.getValue() > 1)
                .filter(output -> which.test(inputs.get(output.getKey().number())))
                .count();
        if (repeated > 0) {
            throw broken("%s has %d outputs twice".formatted(sink, repeated));
        }
    }

    /// No input is counted twice, and every one is counted unless input may have been lost.
    public void demandCounts(boolean mayLackInput) {
        inputs.stream()
                .collect(Collectors.groupingBy(Input::key, Collectors.counting()))
                .forEach((key, sent) -> {
                    long counted = counts.getOrDefault(key, 0L);
                    if (counted > sent || (counted < sent && !mayLackInput)) {
                        throw broken("key %s had %d inputs, and has counted %d".formatted(key, sent, counted));
                    }
                });
    }
}
