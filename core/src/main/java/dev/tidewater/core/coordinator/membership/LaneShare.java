package dev.tidewater.core.coordinator.membership;

import dev.tidewater.core.base.BinSet;

/// What one writer holds in one lane.
///
/// @param pinned the bins that it follows or has a tenure in
/// @param tenured those in which it has a tenure that has not ended, or of which it is an open sender
/// @param head those in which its tenure is the oldest, so that it alone may send
/// @param newest those that will end up with it
public record LaneShare(BinSet pinned, BinSet tenured, BinSet head, BinSet newest) {
    public static final LaneShare NONE = new LaneShare(BinSet.EMPTY, BinSet.EMPTY, BinSet.EMPTY, BinSet.EMPTY);

    public LaneShare withPins(BinSet bins) {
        return new LaneShare(pinned.union(bins), tenured, head, newest);
    }

    public LaneShare withTenure(BinSet bins, boolean isHead, boolean isNewest) {
        return new LaneShare(
                pinned, tenured.union(bins), isHead ? head.union(bins) : head, isNewest ? newest.union(bins) : newest);
    }

    /// The bins that it only follows.
    public BinSet followed() {
        return pinned.minus(tenured);
    }
}
