package dev.tidewater.testkit;

import dev.tidewater.api.graph.BadMergeException;
import dev.tidewater.api.graph.Combination;
import dev.tidewater.api.graph.JobEnvironment;
import dev.tidewater.api.graph.Subtotals;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Tries each merge that workers would use on the values of a test. Any two of a key's values in one window might be
/// added up together, so it does not ask for their times to be equal as workers do.
final class MergeCheck {
    /// Each value is tried with every run of those just before it, forwards and backwards, up to this length.
    private static final int MOST_VALUES = 8;

    private record Target(int stage, Bytes key) {}

    private final Topology topology;
    private final Map<Target, List<ExchangeRecord>> recent = new HashMap<>();
    private @Nullable AssertionError failure;

    MergeCheck(Topology topology) {
        this.topology = topology;
    }

    void see(ExchangeRecord record) {
        Combination combination = Combination.at(
                topology.graph(), topology.roots().get(record.stage()).id());
        if (combination == null || failure != null) {
            return;
        }
        List<ExchangeRecord> records =
                recent.computeIfAbsent(new Target(record.stage(), new Bytes(record.key())), _ -> new ArrayList<>());
        records.add(record);
        try {
            for (int from = records.size() - 1; from >= 0; from--) {
                addUp(combination, records.subList(from, records.size()));
                addUp(combination, records.subList(from, records.size()).reversed());
            }
        } catch (BadMergeException e) {
            failure = new AssertionError(
                    "The merge of window '%s' is wrong: %s. It must not throw, and must agree with add however values are ordered and grouped."
                            .formatted(combination.window().name(), e.getMessage()),
                    e);
        } catch (RuntimeException _) {
            records.removeLast(); // Workers would send it as it is, for its stage to reject.
        }
        if (records.size() == MOST_VALUES) {
            records.removeFirst();
        }
    }

    private void addUp(Combination combination, List<ExchangeRecord> records) {
        JobEnvironment.callWith(topology.graph().loader(), () -> {
            Subtotals subtotals = new Subtotals(combination, records.getFirst().key());
            records.forEach(record -> subtotals.add(record.value(), 0, record.value().length, record.timeMs()));
            return subtotals.finish();
        });
    }

    void throwIfFailed() {
        if (failure != null) {
            throw failure;
        }
    }
}
