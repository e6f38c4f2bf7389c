/// Runs on their way to the store and back: checkpoints, and restores.
@NullMarked
package dev.tidewater.state.transfer;

import org.jspecify.annotations.NullMarked;
