package dev.tidewater.tools.load;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import dev.tidewater.api.ByteWriter;
import java.util.SplittableRandom;

/// Encodes `Telemetry` messages into one buffer, as the generated builders cannot without allocating.
final class TelemetryWriter {
    static final int SIGNALS = 8;
    static final int SENT_US_FIELD = 7;
    private static final int CELL_E6 = 50_000;
    private static final int COLUMNS = 1024;
    private static final int UNKNOWN_FIELD = 15;
    private static final byte[] PADDING = new byte[5000];

    static {
        new SplittableRandom(0).nextBytes(PADDING);
    }

    private final ByteWriter out = new ByteWriter();

    /// The message is valid until the next call.
    ByteWriter write(long seq, long deviceTimeMs, int fleet, int cell, int[] signals, long sentUs) {
        out.truncate(0);
        field(1, seq);
        field(2, deviceTimeMs);
        field(3, fleet);
        field(4, zigZag(latE6(cell)));
        field(5, zigZag(lonE6(cell)));
        out.putByte(6 << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED);
        int lengthAt = out.reserve(1);
        for (int signal : signals) {
            out.putVarint(zigZag(signal));
        }
        out.array()[lengthAt] = (byte) (out.length() - lengthAt - 1);
        field(SENT_US_FIELD, sentUs);
        return out;
    }

    static int latE6(int cell) {
        return 40_000_000 + cell / COLUMNS * CELL_E6;
    }

    static int lonE6(int cell) {
        return -100_000_000 + cell % COLUMNS * CELL_E6;
    }

    /// Adds 5 KB to the message.
    void pad() {
        out.putByte(UNKNOWN_FIELD << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED);
        out.putVarint(PADDING.length);
        out.putBytes(PADDING);
    }

    private void field(int number, long value) {
        out.putByte(number << 3 | WireFormat.WIRETYPE_VARINT);
        out.putVarint(value);
    }

    private static long zigZag(int value) {
        return CodedOutputStream.encodeZigZag64(value);
    }
}
