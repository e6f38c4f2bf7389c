package dev.tidewater.core.coordinator.retention;

import dev.tidewater.core.ledger.Reserve;
import dev.tidewater.core.state.StoreFindings;
import java.util.List;

/// The outcome of a lane's sweep.
///
/// @param reserves those that the store has, if the lane is damaged
public record Swept(StoreFindings findings, List<Reserve> reserves) {}
