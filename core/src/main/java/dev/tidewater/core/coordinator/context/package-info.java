/// What a coordinator has whether or not it leads.
@NullMarked
package dev.tidewater.core.coordinator.context;

import org.jspecify.annotations.NullMarked;
