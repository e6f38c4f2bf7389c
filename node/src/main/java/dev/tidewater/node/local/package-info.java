/// A cluster whose nodes are processes on this machine, with everything in one directory.
@NullMarked
package dev.tidewater.node.local;

import org.jspecify.annotations.NullMarked;
