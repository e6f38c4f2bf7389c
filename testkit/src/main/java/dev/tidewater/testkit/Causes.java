package dev.tidewater.testkit;

import java.nio.ByteBuffer;

/// Writes what caused a record as bytes whose unsigned order is the order of causes: timers before events.
final class Causes {
    private Causes() {}

    static byte[] ofTimer(int stage, Timer timer) {
        return ByteBuffer.allocate(21 + timer.key().array().length)
                .put((byte) 0)
                .putInt(stage)
                .putInt(timer.key().array().length)
                .put(timer.key().array())
                .putInt(~timer.node())
                .putLong(timer.tag() ^ Long.MIN_VALUE)
                .array();
    }

    static byte[] ofEvent(Lane lane, long offset) {
        return ByteBuffer.allocate(17)
                .put((byte) 1)
                .putInt(lane.stage())
                .putInt(lane.index())
                .putLong(offset)
                .array();
    }

    /// The stage whose timer a cause goes back to, or -1 if it goes back to an event.
    static int timerStageOf(byte[] cause) {
        return cause[0] == 0 ? stageOf(cause) : -1;
    }

    static int stageOf(byte[] cause) {
        return ByteBuffer.wrap(cause).getInt(1);
    }

    /// The cause of the `index`th record that an input sent to exchanges.
    static byte[] ofRecord(byte[] inputCause, int index) {
        return ByteBuffer.allocate(inputCause.length + 4)
                .put(inputCause)
                .putInt(index)
                .array();
    }
}
