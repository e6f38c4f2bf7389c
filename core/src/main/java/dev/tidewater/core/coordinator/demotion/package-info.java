/// Finds the workers that are slow, and takes their bins from them.
@NullMarked
package dev.tidewater.core.coordinator.demotion;

import org.jspecify.annotations.NullMarked;
