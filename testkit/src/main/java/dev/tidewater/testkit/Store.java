package dev.tidewater.testkit;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/// All that a stage remembers between inputs. It holds bytes only, so it can pass to another instance of the job.
record Store(Map<Cell, Bytes> cells, NavigableSet<Timer> timers) {
    /// Names one key's value state, or one entry of its map state.
    record Cell(Bytes key, int node, String state, Bytes entry) {}

    Store() {
        this(new HashMap<>(), new TreeSet<>());
    }
}
