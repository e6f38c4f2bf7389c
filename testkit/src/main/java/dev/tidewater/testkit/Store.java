package dev.tidewater.testkit;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/// All that a stage remembers between inputs. It holds bytes only, so it can pass to another instance of the job.
record Store(Map<Cell, Bytes> cells, NavigableSet<Timer> timers) {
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
        this(new HashMap<>(), new TreeSet<>());
    }
}
