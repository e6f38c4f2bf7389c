/// Keyed state off the Java heap, its files on the local disk, and its checkpoints in a store.
///
/// A writer's event thread owns the cells in memory (`CachedBin`, `CellTable`, `Cleaner`). Background jobs own the
/// files (`BinFiles`, `Flusher`, `Merger`, `Upload`, `Copier`), and show them to the event thread as an immutable
/// `Tree`.
@NullMarked
package dev.tidewater.state;

import org.jspecify.annotations.NullMarked;
