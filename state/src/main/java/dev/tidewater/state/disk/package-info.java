/// A worker's local files, which are a cache.
@NullMarked
package dev.tidewater.state.disk;

import org.jspecify.annotations.NullMarked;
