package dev.tidewater.core.state;

import dev.tidewater.core.log.Slice;
import org.jspecify.annotations.Nullable;

/// Goes through all of a bin's cells in the background, and gives the names of those that are wanted. It also sees the
/// cells that are written meanwhile. It may give a name twice, or that of a cell which is gone.
public interface CellSearch extends AutoCloseable {
    /// Picks the cells that are wanted. Any thread may call it, and several at once.
    interface Filter {
        /// Is given a null slice for a value that is not known.
        boolean mayWant(Slice name, Slice value);
    }

    /// The next name, or null if none is at hand. A search may wait for room until this is first called.
    @Nullable
    Slice peek();

    /// Passes that name, once its cell has been dealt with.
    void advance();

    /// Whether it has given every wanted cell that the bin has now.
    boolean isOver();

    @Override
    void close();
}
