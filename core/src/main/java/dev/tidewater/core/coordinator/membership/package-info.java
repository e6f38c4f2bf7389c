/// Which writers are alive, and which coordinator leads.
@NullMarked
package dev.tidewater.core.coordinator.membership;

import org.jspecify.annotations.NullMarked;
