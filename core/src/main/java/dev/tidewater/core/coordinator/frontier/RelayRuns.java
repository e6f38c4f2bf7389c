package dev.tidewater.core.coordinator.frontier;

import dev.tidewater.core.message.Relayed;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Which of each writer's [Relayed] records the [Aggregator] has taken in its present term. Reports can be lost, and
/// a frontier must not pass a record that only such a report had.
final class RelayRuns {
    /// The numbers of the latest records that came without a gap.
    private record Run(long first, long end) {}

    private final Map<Long, Run> runs = new HashMap<>();

    /// Hands on a report's records, and returns whether its frontiers for the exchanges hold.
    ///
    /// @param takes says whether it will append a record ahead of any later frontier
    boolean admit(long writer, @Nullable Relayed relayed, Predicate<Relayed.Copy> takes) {
        Run before = runs.remove(writer);
        if (relayed == null) {
            return true;
        }
        for (Relayed.Copy copy : relayed.records()) {
            if (!takes.test(copy)) {
                return false;
            }
        }
        long first = before != null && before.end() == relayed.first() ? before.first() : relayed.first();
        runs.put(writer, new Run(first, relayed.first() + relayed.records().size()));
        return first <= relayed.acknowledged();
    }

    void forget(long writer) {
        runs.remove(writer);
    }

    void forgetAll() {
        runs.clear();
    }
}
