/// What a coordinator's driver gives it: time, settings, connections and another thread.
@NullMarked
package dev.tidewater.core.coordinator.runtime;

import org.jspecify.annotations.NullMarked;
