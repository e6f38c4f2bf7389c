package dev.tidewater.core.bin;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import java.nio.ByteBuffer;

/// Agenda entries for timers whose keys are numbers.
final class Timers {
    private Timers() {}

    static Slice prefix(int key) {
        ByteWriter out = new ByteWriter();
        Entries.writeTimerPrefix(out, 0, bytesOf(key));
        return Slice.of(out.toArray());
    }

    static Slice entry(int key, int tag) {
        ByteWriter out = new ByteWriter();
        Entries.writeTimer(out, 0, bytesOf(key), 0, tag);
        return Slice.of(out.toArray());
    }

    private static Slice bytesOf(int key) {
        return Slice.of(ByteBuffer.allocate(Integer.BYTES).putInt(key).array());
    }
}
