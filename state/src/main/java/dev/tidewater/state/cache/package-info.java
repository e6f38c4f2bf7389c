/// Bins as the event thread sees them: cells in memory, in front of their files.
@NullMarked
package dev.tidewater.state.cache;

import org.jspecify.annotations.NullMarked;
