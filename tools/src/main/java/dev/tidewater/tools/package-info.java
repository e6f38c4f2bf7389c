/// What the tools share.
@NullMarked
package dev.tidewater.tools;

import org.jspecify.annotations.NullMarked;
