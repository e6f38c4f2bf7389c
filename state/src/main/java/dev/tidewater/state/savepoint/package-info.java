/// A savepoint's files, which `docs/internals/savepoint-format.md` lays out.
@NullMarked
package dev.tidewater.state.savepoint;

import org.jspecify.annotations.NullMarked;
