/// A job's code, and the record in Kafka that every node checks itself against.
@NullMarked
package dev.tidewater.node.job;

import org.jspecify.annotations.NullMarked;
