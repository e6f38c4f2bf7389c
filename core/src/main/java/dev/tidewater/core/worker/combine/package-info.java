/// Adds up what a writer's timers send to an exchange at one time, where the window that receives it has a merge.
@NullMarked
package dev.tidewater.core.worker.combine;

import org.jspecify.annotations.NullMarked;
