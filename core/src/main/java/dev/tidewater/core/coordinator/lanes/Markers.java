package dev.tidewater.core.coordinator.lanes;

import dev.tidewater.core.log.Partition;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/// Where a leader's latest fences lie in each sink, whichever lane they are for.
final class Markers {
    private static final int MOST_PER_SINK = 256;

    private final Map<Partition, NavigableSet<Long>> offsets = new HashMap<>();

    void add(Partition sink, long offset) {
        NavigableSet<Long> known = offsets.computeIfAbsent(sink, _ -> new TreeSet<>());
        known.add(offset);
        if (known.size() > MOST_PER_SINK) {
            known.removeFirst();
        }
    }

    /// The first of the markers that lead up to the one at this offset with nothing between them.
    long firstOfRun(Partition sink, long offset) {
        NavigableSet<Long> known = offsets.get(sink);
        long first = offset;
        while (known != null && known.contains(first - 1)) {
            first--;
        }
        return first;
    }

    void forget(Partition sink) {
        offsets.remove(sink);
    }
}
