/// The smallest useful job.
@NullMarked
package dev.tidewater.examples.payments;

import org.jspecify.annotations.NullMarked;
