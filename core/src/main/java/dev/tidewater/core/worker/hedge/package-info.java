/// Sending to the exchanges for a bin whose owner is late.
@NullMarked
package dev.tidewater.core.worker.hedge;

import org.jspecify.annotations.NullMarked;
