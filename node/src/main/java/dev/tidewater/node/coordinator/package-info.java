/// The coordinator process: its loop, its API and its clean-up.
@NullMarked
package dev.tidewater.node.coordinator;

import org.jspecify.annotations.NullMarked;
