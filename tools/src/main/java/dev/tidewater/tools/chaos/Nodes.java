package dev.tidewater.tools.chaos;

import dev.tidewater.node.Role;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// The names of a local cluster's nodes.
record Nodes(List<String> workers, List<String> coordinators, List<String> brokers) {
    static Nodes withWorkers(int workers) {
        return new Nodes(names(Role.WORKER, workers), names(Role.COORDINATOR, 2), names(Role.BROKER, 3));
    }

    private static List<String> names(Role role, int count) {
        return IntStream.range(0, count).mapToObj(role::node).toList();
    }

    /// All but the brokers.
    List<String> engine() {
        return Stream.concat(coordinators.stream(), workers.stream()).toList();
    }

    List<String> all() {
        return Stream.concat(brokers.stream(), engine().stream()).toList();
    }
}
