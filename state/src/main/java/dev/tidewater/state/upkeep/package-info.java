/// Deletes, checks and repairs the store's files.
@NullMarked
package dev.tidewater.state.upkeep;

import org.jspecify.annotations.NullMarked;
