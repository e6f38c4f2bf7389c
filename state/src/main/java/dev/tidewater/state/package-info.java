/// Keyed state off the Java heap, its files on the local disk, and its checkpoints in a store.
///
/// A writer's event thread owns the cells in memory (`cache`). Background jobs own the files (`files`, `transfer`), and
/// show them to the event thread as an immutable `Tree`. `Backend` wires one writer's parts together.
@NullMarked
package dev.tidewater.state;

import org.jspecify.annotations.NullMarked;
