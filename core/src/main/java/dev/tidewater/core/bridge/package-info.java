/// Reading somebody else's topic: merging its partitions by time, and copying them to a job's own lanes.
@NullMarked
package dev.tidewater.core.bridge;

import org.jspecify.annotations.NullMarked;
