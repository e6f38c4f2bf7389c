/// Native memory, and the cells and indexes in it.
@NullMarked
package dev.tidewater.state.memory;

import org.jspecify.annotations.NullMarked;
