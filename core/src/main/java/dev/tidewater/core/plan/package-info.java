/// Which bins should move where, and how fast.
@NullMarked
package dev.tidewater.core.plan;

import org.jspecify.annotations.NullMarked;
