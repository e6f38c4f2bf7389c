/// Checkpoints that are written and read with no worker, by tools.
@NullMarked
package dev.tidewater.state.offline;

import org.jspecify.annotations.NullMarked;
