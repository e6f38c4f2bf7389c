package dev.tidewater.tools.bench;

import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.model.Layout;
import dev.tidewater.kafka.replicas.Replicas;
import dev.tidewater.node.Waits;
import dev.tidewater.tools.load.Output;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/// Slows all three brokers of a lane, and moves their lanes away once `status` says so, as an operator would. They are
/// the last such brokers, since the first three are also Kafka's controllers, which carry the move out.
final class SlowTrio {
    private static final Duration POLL = Duration.ofMillis(100);
    /// A trio that has not been named by then is left all the same.
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private SlowTrio() {}

    /// @param status whether the leader's status meets a condition now
    /// @param slow slows a process until the run ends
    static Map<String, Double> run(
            Brokers brokers, Layout layout, Predicate<Predicate<StatusView>> status, LongConsumer slow) {
        List<Integer> trio = brokers.replicas(List.of(Output.Route.FLEET.input())).partitions().values().stream()
                .map(Replicas::order)
                .max(Comparator.comparingInt(Collections::min))
                .orElseThrow();
        String advice =
                "--away-from " + trio.stream().sorted().map(String::valueOf).collect(Collectors.joining(","));
        Map<String, Double> figures = new LinkedHashMap<>();
        long slowedNs = System.nanoTime();
        trio.forEach(broker -> slow.accept(brokers.pids().get(broker)));
        if (Waits.until(
                PATIENCE,
                POLL,
                () -> status.test(now -> now.problems().stream().anyMatch(text -> text.contains(advice))))) {
            figures.put("named_s", (System.nanoTime() - slowedNs) / 1e9);
        }
        long namedNs = System.nanoTime();
        brokers.evacuate(Set.copyOf(trio), layout);
        figures.put("moved_s", (System.nanoTime() - namedNs) / 1e9);
        return figures;
    }
}
