/// Tidewater's processes, and how a command finds them.
@NullMarked
package dev.tidewater.node;

import org.jspecify.annotations.NullMarked;
