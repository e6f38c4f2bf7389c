package dev.tidewater.testkit;

import dev.tidewater.internal.graph.Graph;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/// All that a stage remembers between inputs. It holds bytes only, so it can pass to another instance of the job.
record Store(Map<Cell, Bytes> cells, NavigableSet<Timer> timers, Map<String, Long> counters) {
    record Cell(Bytes key, int node, String state, Bytes entry) implements EarlierState.Name {
        @Override
        public byte[] keyBytes() {
            return key.array();
        }

        @Override
        public byte[] entryBytes() {
            return entry.array();
        }
    }

    Store() {
        this(new HashMap<>(), new TreeSet<>(), new HashMap<>());
    }

    void erase(Predicate<byte[]> keys) {
        cells.keySet().removeIf(cell -> keys.test(cell.keyBytes()));
        timers.removeIf(timer -> keys.test(timer.key().array()));
    }

    /// How many cells and timers belong to a version's operators and states, and so have not been dropped.
    int sizeIn(Graph version) {
        Map<Integer, List<String>> states = new HashMap<>();
        version.operators()
                .forEach(operator -> states.put(
                        version.numberOf(operator),
                        operator.function().states().stream()
                                .map(state -> version.numbering().cellsOf(operator.name(), state.name()))
                                .toList()));
        return Math.toIntExact(cells.keySet().stream()
                        .filter(cell ->
                                states.getOrDefault(cell.node, List.of()).contains(cell.state))
                        .count()
                + timers.stream()
                        .filter(timer -> states.containsKey(timer.node()))
                        .count());
    }
}
