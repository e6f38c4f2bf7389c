/// The binary forms of what Tidewater itself writes to lanes and sinks.
@NullMarked
package dev.tidewater.core.wire;

import org.jspecify.annotations.NullMarked;
