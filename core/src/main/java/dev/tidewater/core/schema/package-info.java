/// What a job has learned from its schema registry, and the rule by which all of its processes agree on that.
@NullMarked
package dev.tidewater.core.schema;

import org.jspecify.annotations.NullMarked;
