/// Feeds rejected inputs to a job again.
@NullMarked
package dev.tidewater.node.rejects;

import org.jspecify.annotations.NullMarked;
