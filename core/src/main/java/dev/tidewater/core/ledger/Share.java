package dev.tidewater.core.ledger;

import dev.tidewater.core.base.BinSet;

/// A part of one stage's state that one process has written, and that one process can read. It has all the items of
/// its keys.
///
/// @param name unique within the savepoint
/// @param lane the lane that its keys were in, or 0 if no job had them
/// @param bins likewise, within that lane; or none
/// @param checksum of its index
public record Share(String name, int stage, int lane, BinSet bins, long items, long bytes, int checksum) {}
