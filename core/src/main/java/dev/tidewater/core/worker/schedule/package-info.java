/// How a writer's thread is shared between kinds of work, and the account of where its time went.
@NullMarked
package dev.tidewater.core.worker.schedule;

import org.jspecify.annotations.NullMarked;
