/// Shows the cluster to the [dev.tidewater.core.control.Controller], and carries out what that decides.
@NullMarked
package dev.tidewater.core.coordinator.steering;

import org.jspecify.annotations.NullMarked;
