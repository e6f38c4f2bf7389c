/// Runs the benchmark's cases on a local cluster of its own.
@NullMarked
package dev.tidewater.tools.bench;

import org.jspecify.annotations.NullMarked;
