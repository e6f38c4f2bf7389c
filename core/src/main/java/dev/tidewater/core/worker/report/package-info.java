/// What a writer tells the coordinators.
@NullMarked
package dev.tidewater.core.worker.report;

import org.jspecify.annotations.NullMarked;
