/// Keeps one reader of a value from changing it for the next. Jobs do not use this package.
@NullMarked
package dev.tidewater.internal.sharing;

import org.jspecify.annotations.NullMarked;
