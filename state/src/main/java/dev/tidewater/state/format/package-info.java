/// The stored forms of runs and manifests.
@NullMarked
package dev.tidewater.state.format;

import org.jspecify.annotations.NullMarked;
