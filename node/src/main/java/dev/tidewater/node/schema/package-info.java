/// Fetches schemas from a registry, keeps them for the life of the job, and hands them to its workers.
@NullMarked
package dev.tidewater.node.schema;

import org.jspecify.annotations.NullMarked;
