/// A writer's side of the protocol: it follows lanes, runs the job on its bins, and hands them over.
@NullMarked
package dev.tidewater.core.worker;

import org.jspecify.annotations.NullMarked;
