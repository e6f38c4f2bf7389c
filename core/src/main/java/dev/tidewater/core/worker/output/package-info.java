/// Output on its way to the log, or kept until it is known who sends it.
@NullMarked
package dev.tidewater.core.worker.output;

import org.jspecify.annotations.NullMarked;
