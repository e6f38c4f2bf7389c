package dev.tidewater.testkit;

import java.util.List;
import java.util.Optional;

/// The keyed state that a reference run starts from. It may be far larger than memory, since a run asks only for the
/// cells that it reads, and for each once.
public interface EarlierState {
    /// Names one key's value state, or one entry of its map state.
    interface Name {
        /// The id of the keyed node.
        int node();

        String state();

        byte[] keyBytes();

        /// Empty for a value state.
        byte[] entryBytes();
    }

    /// The cells' values in the same order, each empty if there is no such cell.
    List<Optional<byte[]>> read(List<? extends Name> cells);
}
