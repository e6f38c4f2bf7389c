/// Small things that every other package uses: clocks, the hash of a key, and sets of bins.
@NullMarked
package dev.tidewater.core.base;

import org.jspecify.annotations.NullMarked;
