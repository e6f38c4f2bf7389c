/// Turns bins' stored forms into a savepoint's items, and back.
@NullMarked
package dev.tidewater.core.translation;

import org.jspecify.annotations.NullMarked;
