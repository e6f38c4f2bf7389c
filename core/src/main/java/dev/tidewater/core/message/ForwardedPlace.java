package dev.tidewater.core.message;

import dev.tidewater.core.ledger.Checkpoint;

/// A place in a source's lane before which all misplaced records have acknowledged copies.
///
/// @param place its files play no part
/// @param rollback the number of the lane's last one. The fact holds until the next.
public record ForwardedPlace(Checkpoint place, int rollback) {}
