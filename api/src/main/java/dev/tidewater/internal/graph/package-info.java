/// A job's operators as plain data, for the engine and the reference run to interpret. Jobs do not use it.
@NullMarked
package dev.tidewater.internal.graph;

import org.jspecify.annotations.NullMarked;
