/// The command line.
@NullMarked
package dev.tidewater.cli;

import org.jspecify.annotations.NullMarked;
