package dev.tidewater.core.savepoint;

import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Beginning;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.core.model.Stage;
import dev.tidewater.internal.graph.Envelope;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;

/// One piece of a key's state in a savepoint. Keys and values have the bytes that the job's codecs give them. The
/// bytes last only for the call that is given the item.
public sealed interface Item {
    /// Takes items in no particular order.
    interface Sink {
        void accept(Item item) throws IOException;
    }

    /// Some items, which can be read on any thread.
    interface Source {
        void showTo(Sink sink) throws IOException;
    }

    Slice key();

    /// The name of the one that it belongs to, which is empty for a record that waits.
    default String operator() {
        return "";
    }

    /// Whether one of these names is that of its operator, or as `OPERATOR/STATE` that of its state.
    default boolean isAmong(Set<String> names) {
        return !names.isEmpty()
                && (names.contains(operator())
                        || (this instanceof Value value && names.contains(operator() + "/" + value.state())));
    }

    /// A value state, or one entry of a map state.
    ///
    /// @param entry the key within a map; empty for a value state
    record Value(String operator, String state, Slice key, Slice entry, Slice value) implements Item {}

    /// A timer that has yet to fire. One that was set several times may be listed several times, and fires once.
    record Timer(String operator, Slice key, long timeMs, long tag) implements Item {}

    /// An open tumbling or sliding window. No [Timer] or [Value] is listed for it.
    record Window(String operator, Slice key, long startMs, long closingMs, Slice total) implements Item {}

    /// A bridged record that has been copied, and waits for its own timestamp. An offline savepoint has other
    /// records too.
    ///
    /// @param partition of the bridged topic, as is the offset
    record Waiting(Slice key, long timeMs, int partition, long offset, Slice value, Envelope envelope) implements Item {
        /// Whether it goes by its partition and offset among a source's events of the same millisecond. One from just
        /// the savepoint's time has to, since it has waited for its source's first version, and precedes them.
        public boolean keepsItsPlaceIn(Layout layout, Stage stage) {
            Restoration start = layout.spec().restoration();
            return layout.goesByStamps(stage)
                    && (layout.spec().resizing() != null || (start != null && start.timeMs() == timeMs));
        }

        /// Added to the partition of a record whose topic has been left behind. A bin would otherwise take a record of
        /// the new topic, with the same time and place, for its repeat.
        private static final int MOVED = 1 << 20;

        /// What a restored job keeps of a record that has waited in an input.
        public Optional<Waiting> keptBy(Beginning beginning, String input) {
            if (!beginning.moved().contains(input)) {
                return Optional.of(this);
            }
            return partition < MOVED && beginning.resent().contains(input)
                    ? Optional.empty()
                    : Optional.of(new Waiting(key, timeMs, partition + MOVED, offset, value, envelope));
        }
    }
}
