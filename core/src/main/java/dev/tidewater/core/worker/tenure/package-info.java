/// Starts and ends tenures as the ledger says: scans, handoffs and a stop with bins.
@NullMarked
package dev.tidewater.core.worker.tenure;

import org.jspecify.annotations.NullMarked;
