package dev.tidewater.tools.chaos;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;

/// One fault of a run. The seed fixes the faults, their order, targets and lengths, but not how processes interleave.
///
/// @param nodes what no other fault may touch while it lasts; it strikes the first
/// @param gap the least time since the fault before it began
/// @param hold how long it lasts before it is repaired
/// @param seed for its remaining choices
record Incident(int number, Fault fault, List<String> nodes, Duration gap, Duration hold, long seed) {
    /// How many earlier faults' workers are avoided, so that faults can overlap.
    private static final int RECENT = 3;

    static List<Incident> draw(long seed, int count, Set<Fault> kinds, Nodes nodes) {
        Random random = new Random(seed);
        List<Fault> deck = new ArrayList<>();
        List<Incident> incidents = new ArrayList<>();
        while (incidents.size() < count) {
            if (deck.isEmpty()) {
                deck.addAll(deck(kinds, incidents.isEmpty()));
                Collections.shuffle(deck, random);
            }
            Fault fault = deck.removeLast();
            List<Incident> recent = incidents.subList(Math.max(0, incidents.size() - RECENT), incidents.size());
            incidents.add(new Incident(
                    incidents.size() + 1,
                    fault,
                    targets(fault, nodes, recent, random),
                    Duration.ofMillis(random.nextInt(1_000)),
                    hold(random),
                    random.nextLong()));
        }
        return incidents;
    }

    /// The first deck has each kind once, so that a short run is varied.
    private static List<Fault> deck(Set<Fault> kinds, boolean first) {
        return kinds.stream()
                .sorted()
                .flatMap(fault -> Collections.nCopies(first ? 1 : fault.weight, fault).stream())
                .toList();
    }

    /// Some end before anybody notices, some just as a timeout fires, and most well after.
    private static Duration hold(Random random) {
        return Duration.ofMillis(
                switch (random.nextInt(5)) {
                    case 0 -> random.nextInt(50, 1_000);
                    case 1 -> random.nextInt(1_300, 2_200);
                    default -> random.nextInt(2_200, 6_000);
                });
    }

    private static List<String> targets(Fault fault, Nodes nodes, List<Incident> recent, Random random) {
        List<String> workers = shuffled(nodes.workers(), random).stream()
                .sorted(Comparator.comparingInt(worker -> recent.stream()
                        .filter(incident -> incident.nodes.contains(worker))
                        .mapToInt(Incident::number)
                        .max()
                        .orElse(0)))
                .toList();
        return switch (fault.scope) {
            case WORKER -> workers.subList(0, 1);
            case MOST_WORKERS -> workers.subList(0, workers.size() - 1);
            case COORDINATORS -> shuffled(nodes.coordinators(), random);
            case BROKER -> shuffled(nodes.brokers(), random);
            case STORE -> List.of(Wiring.STORE);
            case WORKER_AND_STORE -> List.of(workers.getFirst(), Wiring.STORE);
            case REGISTRY -> List.of("registry");
            case KEYS -> List.of("keys");
            case EVERYTHING ->
                Stream.concat(nodes.all().stream(), Stream.of(Wiring.STORE)).toList();
        };
    }

    private static List<String> shuffled(List<String> names, Random random) {
        List<String> copy = new ArrayList<>(names);
        Collections.shuffle(copy, random);
        return List.copyOf(copy);
    }

    String target() {
        return nodes.getFirst();
    }
}
