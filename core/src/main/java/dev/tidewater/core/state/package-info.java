/// Keyed state and its checkpoints, as the protocol sees them.
@NullMarked
package dev.tidewater.core.state;

import org.jspecify.annotations.NullMarked;
