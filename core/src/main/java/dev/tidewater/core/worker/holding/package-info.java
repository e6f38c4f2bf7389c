/// A bin that a writer holds, and whether its output is sent, kept or compared.
@NullMarked
package dev.tidewater.core.worker.holding;

import org.jspecify.annotations.NullMarked;
