/// Open-loop fleet traffic, and the latency that consumers see.
@NullMarked
package dev.tidewater.tools.load;

import org.jspecify.annotations.NullMarked;
