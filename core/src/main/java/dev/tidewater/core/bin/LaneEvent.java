package dev.tidewater.core.bin;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.internal.graph.Envelope;
import java.util.function.Consumer;

/// A record of a lane, as a [BinRunner] needs it. It is valid until the runner returns.
public interface LaneEvent {
    Slice key();

    /// The [KeyHash] of the key, which counts as empty if it is null.
    int keyHash();

    Slice value();

    /// Its place in the lane.
    long offset();

    /// Writes what names it on every replay. See [Entries].
    Consumer<ByteWriter> cause();

    Envelope envelope();
}
