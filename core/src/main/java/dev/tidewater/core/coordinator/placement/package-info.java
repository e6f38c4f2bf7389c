/// Gives owners to the bins that have none, and keeps their followers.
@NullMarked
package dev.tidewater.core.coordinator.placement;

import org.jspecify.annotations.NullMarked;
