/// What must be kept in the store and the logs, and what is damaged there.
@NullMarked
package dev.tidewater.core.coordinator.retention;

import org.jspecify.annotations.NullMarked;
