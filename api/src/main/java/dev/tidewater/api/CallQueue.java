package dev.tidewater.api;

import java.nio.ByteBuffer;

/// The places of one key's open calls. It exists only while the key has some.
///
/// @param released where results are ordered, those before this place have their timers
/// @param next the place of the next call
/// @param open how many calls have yet to be removed
/// @param lastMs the time of the latest call
/// @param rank how many calls of that millisecond came before the latest
record CallQueue(long released, long next, long open, long lastMs, int rank) {
    /// Places begin at a multiple of the time, so that the timers of an earlier queue seldom name a later one's
    /// calls.
    private static final int PLACES_PER_MS = 1 << 12;

    static final Codec<CallQueue> CODEC = new Codec<>() {
        @Override
        public String type() {
            return "call-queue";
        }

        @Override
        public void encode(CallQueue queue, ByteWriter out) {
            out.putLong(queue.released);
            out.putLong(queue.next);
            out.putLong(queue.open);
            out.putLong(queue.lastMs);
            out.putInt(queue.rank);
        }

        @Override
        public CallQueue decode(byte[] bytes, int offset, int length) {
            ByteBuffer in = ByteBuffer.wrap(bytes, offset, length);
            return new CallQueue(in.getLong(), in.getLong(), in.getLong(), in.getLong(), in.getInt());
        }
    };

    /// With one call.
    static CallQueue begunAt(long timeMs) {
        long first = Math.max(timeMs, 0) * PLACES_PER_MS;
        return new CallQueue(first, first + 1, 1, timeMs, 0);
    }

    CallQueue withCallAt(long timeMs) {
        return new CallQueue(released, next + 1, open + 1, timeMs, timeMs == lastMs ? rank + 1 : 0);
    }

    CallQueue releasedBefore(long place) {
        return new CallQueue(place, next, open, lastMs, rank);
    }

    CallQueue withOneLess() {
        return new CallQueue(released, next, open - 1, lastMs, rank);
    }
}
