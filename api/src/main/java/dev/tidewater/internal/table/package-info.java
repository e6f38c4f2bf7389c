/// The versions of shared tables, and what jobs compute from them. The engine and the reference run share this package.
/// Jobs do not use it.
@NullMarked
package dev.tidewater.internal.table;

import org.jspecify.annotations.NullMarked;
