/// Decides whether an input that breaks the job is rejected.
@NullMarked
package dev.tidewater.core.worker.reject;

import org.jspecify.annotations.NullMarked;
