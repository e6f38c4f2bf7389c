/// Finds logs that have gone back, and resumes their lanes on an operator's word.
@NullMarked
package dev.tidewater.core.coordinator.losses;

import org.jspecify.annotations.NullMarked;
