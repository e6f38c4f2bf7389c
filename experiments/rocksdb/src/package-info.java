/// RocksDB behind the engine's state interface, as a rival to be measured.
@NullMarked
package dev.tidewater.state.rocks;

import org.jspecify.annotations.NullMarked;
