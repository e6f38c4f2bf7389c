/// What joins a job's codecs to the schemas of a registry. The engine and the reference run share this package. Jobs do
/// not use it.
@NullMarked
package dev.tidewater.internal.registry;

import org.jspecify.annotations.NullMarked;
