package dev.tidewater.api;

import java.nio.ByteBuffer;

/// Words the refusal of bytes that a codec could not read.
public final class Unreadable {
    private static final int REGISTRY_HEADER_BYTES = 5;

    private Unreadable() {}

    /// A parser's own complaint about a schema registry's header would send its reader the wrong way, so the header is
    /// named first.
    public static IllegalArgumentException because(
            String reason, Exception cause, byte[] bytes, int offset, int length) {
        int id = length > REGISTRY_HEADER_BYTES && bytes[offset] == 0
                ? ByteBuffer.wrap(bytes).getInt(offset + 1)
                : 0;
        boolean isHeader = id > 0 && id < 1 << 22;
        return new IllegalArgumentException(
                isHeader
                        ? ("it seems to start with a schema registry's header (a zero byte and schema id %d), which"
                                        + " this codec does not expect. Without allowing for one, it is %s")
                                .formatted(id, reason)
                        : reason,
                cause);
    }
}
