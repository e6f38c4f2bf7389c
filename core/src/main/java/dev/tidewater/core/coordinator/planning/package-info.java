/// Makes plans, on an operator's word or unasked, and shows them.
@NullMarked
package dev.tidewater.core.coordinator.planning;

import org.jspecify.annotations.NullMarked;
