/// Whether a savepoint fits a new job, and what that job starts from.
@NullMarked
package dev.tidewater.core.restore;

import org.jspecify.annotations.NullMarked;
