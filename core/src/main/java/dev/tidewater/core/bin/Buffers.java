package dev.tidewater.core.bin;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;

/// No budget counts a lane's reused buffers, so none may stay large between the lane's turns.
public final class Buffers {
    static final int KEPT_BYTES = 64 << 10;
    /// The same for a list of small objects.
    static final int KEPT_ITEMS = 1 << 10;

    private static final byte[] NONE = {};

    private Buffers() {}

    public static void trim(ByteWriter buffer) {
        if (buffer.array().length > KEPT_BYTES) {
            buffer.release();
        }
    }

    /// A view would keep the array that its buffer has given up.
    static void trim(Slice view) {
        if (view.array().length > KEPT_BYTES) {
            view.set(NONE, 0, -1);
        }
    }
}
