/// Compares what a job wrote with a plain single-machine run, and its outputs' headers with the ledger.
@NullMarked
package dev.tidewater.tools.verify;

import org.jspecify.annotations.NullMarked;
