package dev.tidewater.sim.whole;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Called;
import dev.tidewater.api.Codec;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Service;
import dev.tidewater.sim.world.Dice;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/// The outside service that [WholeJob] may call with its stirred orders. It never gives an answer twice, and keeps its
/// own book of what it was asked, by which the job's results are judged.
public final class SimService implements Service.Client<Long, Long> {
    static final String PROGRESS = "whole.called.look-up";

    /// Has an answer as it is, and otherwise the value with one of the two marks below.
    private static final String RESULTS = "looked-up";

    /// Has each key's results stirred together, so it shows if any copy of the state has counted another answer.
    private static final String SO_FAR = "looked-up-so-far";

    /// Stirred values lie below these.
    private static final long FAILED = 1L << 48;

    private static final long TIMED_OUT = 1L << 49;

    private final Dice dice;
    private final Map<Long, Long> valueByAnswer = new HashMap<>();
    private final Map<String, Long> valueById = new HashMap<>();
    private final Map<Long, Integer> attemptsByValue = new HashMap<>();
    private final Set<Long> refused = new HashSet<>();
    private final Set<String> sharedIds = new HashSet<>();

    SimService(Dice dice) {
        this.dice = dice;
    }

    @Override
    public Long call(Long value, String id) throws IOException {
        if (!valueById.computeIfAbsent(id, _ -> value).equals(value)) {
            sharedIds.add(id);
        }
        attemptsByValue.merge(value, 1, Integer::sum);
        if (dice.chance(0.2)) {
            refused.add(value);
            throw new IOException("not now");
        }
        long answer = valueByAnswer.size();
        valueByAnswer.put(answer, value);
        return answer;
    }

    void addTo(KeyedStream<String, Long> stirred, Codec<Long> inTopics) {
        Service<Long, Long> service = Service.<Long, Long>of(() -> this, WholeJob.VALUES, Duration.ofMillis(300))
                .inFlight(16)
                .retries(1, Duration.ofMillis(20));
        KeyedStream<String, Long> results =
                stirred.call("look-up", WholeJob.VALUES, service).map(SimService::numberOf);
        results.sink(RESULTS, inTopics);
        results.aggregate(SO_FAR, Aggregate.reduce(WholeJob.VALUES, WholeJob::stir))
                .sink(SO_FAR, inTopics);
    }

    private static long numberOf(Called<Long, Long> called) {
        return switch (called.outcome()) {
            case Called.Answered<Long>(Long answer) -> answer;
            case Called.Failed<Long> _ -> FAILED | called.value();
            case Called.TimedOut<Long> _ -> TIMED_OUT | called.value();
        };
    }

    /// Each stirred order has one result, in its key's order and after its time. That is something which the
    /// service has done about this very order, and which the key's state has counted.
    Optional<String> difference(StandingOutputIsRight rule, RightOutput right) {
        if (!sharedIds.isEmpty()) {
            return Optional.of("different calls have had the ids " + sharedIds);
        }
        Map<String, List<Item>> asked = byKey(right.in(WholeJob.STIRRED));
        Map<String, List<Item>> results = byKey(rule.standingIn(RESULTS));
        Map<String, List<Item>> soFar = byKey(rule.standingIn(SO_FAR));
        if (!results.keySet().equals(asked.keySet()) || !soFar.keySet().equals(asked.keySet())) {
            return Optional.of("%s has the keys %s, and %s has %s, but both should have %s"
                    .formatted(RESULTS, results.keySet(), SO_FAR, soFar.keySet(), asked.keySet()));
        }
        return asked.keySet().stream()
                .flatMap(key -> difference(
                        asked.getOrDefault(key, List.of()),
                        results.getOrDefault(key, List.of()),
                        soFar.getOrDefault(key, List.of()))
                        .map(text -> "for '%s', %s".formatted(key, text))
                        .stream())
                .findFirst();
    }

    private Optional<String> difference(List<Item> asked, List<Item> results, List<Item> soFar) {
        long total = 0;
        for (int i = 0; i < Math.min(asked.size(), Math.min(results.size(), soFar.size())); i++) {
            Item result = results.get(i);
            total = i == 0 ? result.value() : WholeJob.stir(total, result.value());
            if (!explains(asked.get(i).value(), result.value())
                    || result.timeMs() <= asked.get(i).timeMs()) {
                return Optional.of("result %d is %s, which is none of %s".formatted(i, result, asked.get(i)));
            }
            if (soFar.get(i).value() != total) {
                return Optional.of("%s has %s after %d results, not %d".formatted(SO_FAR, soFar.get(i), i, total));
            }
        }
        return results.size() == asked.size() && soFar.size() == asked.size()
                ? Optional.empty()
                : Optional.of(
                        "%d calls have %d results and %d totals".formatted(asked.size(), results.size(), soFar.size()));
    }

    private boolean explains(long value, long result) {
        if (result == (FAILED | value)) {
            return refused.contains(value);
        }
        if (result == (TIMED_OUT | value)) {
            return attemptsByValue.getOrDefault(value, 0) >= 2;
        }
        return Long.valueOf(value).equals(valueByAnswer.get(result));
    }

    private static Map<String, List<Item>> byKey(List<Item> items) {
        return items.stream().collect(Collectors.groupingBy(Item::key, TreeMap::new, Collectors.toList()));
    }
}
