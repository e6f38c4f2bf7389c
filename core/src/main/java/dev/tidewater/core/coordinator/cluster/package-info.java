/// The cluster's ledger: who leads, and what operators have asked for.
@NullMarked
package dev.tidewater.core.coordinator.cluster;

import org.jspecify.annotations.NullMarked;
