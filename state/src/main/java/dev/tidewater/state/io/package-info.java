/// Background threads, and the turns that work takes at the store.
@NullMarked
package dev.tidewater.state.io;

import org.jspecify.annotations.NullMarked;
