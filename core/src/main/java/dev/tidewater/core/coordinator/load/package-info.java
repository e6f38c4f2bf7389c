/// What the writers have measured, and how soon each may be given more to copy.
@NullMarked
package dev.tidewater.core.coordinator.load;

import org.jspecify.annotations.NullMarked;
