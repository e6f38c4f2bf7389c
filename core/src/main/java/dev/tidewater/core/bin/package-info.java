/// One bin's computation. Its state and output follow from the lane's records alone: nothing here knows who owns it.
@NullMarked
package dev.tidewater.core.bin;

import org.jspecify.annotations.NullMarked;
