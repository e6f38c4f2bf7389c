/// The worker process: threads that drive writers.
@NullMarked
package dev.tidewater.node.worker;

import org.jspecify.annotations.NullMarked;
