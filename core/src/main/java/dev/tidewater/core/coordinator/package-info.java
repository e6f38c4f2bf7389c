/// Who leads, which writers live, who owns what, and how far exchanges have got. Off the data path.
@NullMarked
package dev.tidewater.core.coordinator;

import org.jspecify.annotations.NullMarked;
