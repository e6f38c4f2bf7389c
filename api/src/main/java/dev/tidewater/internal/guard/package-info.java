/// Keeps one input's job code from taking its thread or its process with it. The engine and the reference run share
/// this package. Jobs do not use it.
@NullMarked
package dev.tidewater.internal.guard;

import org.jspecify.annotations.NullMarked;
