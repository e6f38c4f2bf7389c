/// What the leading coordinator shows to operators. Each record is also the shape of its JSON.
@NullMarked
package dev.tidewater.core.coordinator.view;

import org.jspecify.annotations.NullMarked;
