package dev.tidewater.api;

import dev.tidewater.internal.graph.ChangePlace;
import org.jspecify.annotations.Nullable;

/// A change of a [KeyedTable], on its way to a join.
///
/// @param row null if the change is a deletion, or was rejected
record TableChange<T>(
        @Nullable T row, boolean wasRejected, @Nullable ChangePlace place) {}
