package dev.tidewater.core.table;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Gathers the [Prospect]s that the table log holds, for the next leader and for savepoints. No writer heeds them,
/// since
/// each is written again as a plain change when its time comes.
final class Prospects {
    private final int setBacks;
    private final Map<String, Deque<Prospect>> byTopic = new HashMap<>();

    /// @param setBacks how often the job's time has been set back, which voids all that were read before
    Prospects(int setBacks) {
        this.setBacks = setBacks;
    }

    /// Takes each update that counts.
    void onUpdate(TableUpdate update) {
        if (update.head.whole()) {
            byTopic.clear();
        }
        for (TableUpdate.Section section : update.head.tables()) {
            Deque<Prospect> waiting = of(section.topic());
            // Any other change is from a leader that has read the topic again.
            if (!waiting.isEmpty() && !waiting.remove().progress().equals(section.progress())) {
                waiting.clear();
            }
        }
        if (update.head.made().setBacks() == setBacks) {
            update.prospects().forEach(prospect -> of(prospect.topic()).add(prospect));
        }
    }

    private Deque<Prospect> of(String topic) {
        return byTopic.computeIfAbsent(topic, _ -> new ArrayDeque<>());
    }

    /// Those of all tables of the state that the updates so far add up to, in the order of their times.
    List<Prospect> after(TableState state) {
        return state.rows().keySet().stream()
                .flatMap(topic -> from(topic, state.untilMs()).stream())
                .filter(each -> !each.changes().isEmpty())
                .sorted(Comparator.comparingLong(Prospect::atMs))
                .toList();
    }

    /// Those of a table, in order, unless the log has passed them. Each needs a version of its own, which those that
    /// an offline savepoint has brought back from a leap to one time cannot have.
    List<Prospect> from(String topic, long settledMs) {
        Deque<Prospect> waiting = of(topic);
        if (waiting.stream()
                        .mapToLong(Prospect::atMs)
                        .filter(atMs -> atMs >= settledMs)
                        .distinct()
                        .count()
                < waiting.size()) {
            waiting.clear();
        }
        return List.copyOf(waiting);
    }
}
