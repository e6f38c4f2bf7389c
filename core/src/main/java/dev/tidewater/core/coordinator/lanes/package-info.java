/// A leader's hold on the lanes' ledgers, and what it announces in all of them.
@NullMarked
package dev.tidewater.core.coordinator.lanes;

import org.jspecify.annotations.NullMarked;
