/// What the writers have measured.
@NullMarked
package dev.tidewater.core.coordinator.load;

import org.jspecify.annotations.NullMarked;
