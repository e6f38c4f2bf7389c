/// What all of a writer's parts share.
@NullMarked
package dev.tidewater.core.worker.context;

import org.jspecify.annotations.NullMarked;
