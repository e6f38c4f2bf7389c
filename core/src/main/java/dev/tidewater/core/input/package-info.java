/// The one door for a lane's input. It decides what each record is, and what losses, resizes, bridges and misplaced
/// records mean for it, so that bins only compute.
@NullMarked
package dev.tidewater.core.input;

import org.jspecify.annotations.NullMarked;
