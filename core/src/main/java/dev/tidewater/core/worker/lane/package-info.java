/// Joins a writer's parts for one lane.
@NullMarked
package dev.tidewater.core.worker.lane;

import org.jspecify.annotations.NullMarked;
