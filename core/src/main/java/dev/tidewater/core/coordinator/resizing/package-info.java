/// The two leaders' sides of a resize.
@NullMarked
package dev.tidewater.core.coordinator.resizing;

import org.jspecify.annotations.NullMarked;
