package dev.tidewater.tools.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.Headers;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/// A sink's record, as the reference gives it or as it was found.
///
/// @param ordinal how many of its sequence come before it; for a found record, what its header claims
/// @param offset where it was found, or -1
@SuppressWarnings("ArrayRecordComponent") // Millions a second pass through, and only `sameAs` compares them.
record Emission(
        byte @Nullable [] key, byte @Nullable [] value, Headers headers, long timeMs, long ordinal, long offset) {
    private static final int SHOWN_BYTES = 48;

    boolean sameAs(Emission other) {
        return timeMs == other.timeMs
                && Arrays.equals(key, other.key)
                && Arrays.equals(value, other.value)
                && headers.equals(other.headers);
    }

    @Override
    public String toString() {
        return "#" + ordinal + " (time " + timeMs + ", key " + show(key) + ", value " + show(value) + shownHeaders()
                + ")" + (offset < 0 ? "" : " at offset " + offset);
    }

    private String shownHeaders() {
        StringBuilder text = new StringBuilder();
        headers.forEach((name, content) ->
                text.append(", header %s = %s".formatted(show(name.getBytes(UTF_8)), show(content))));
        return text.toString();
    }

    /// As text only if every byte is printable, so that no record can write to the terminal.
    static String show(byte @Nullable [] bytes) {
        if (bytes == null) {
            return "null";
        }
        StringBuilder text = new StringBuilder();
        int shown = Math.min(bytes.length, SHOWN_BYTES);
        String rest = shown < bytes.length ? "..." : "";
        for (int i = 0; i < shown; i++) {
            if (bytes[i] < ' ' || bytes[i] > '~') {
                return "0x" + HexFormat.of().formatHex(bytes, 0, shown) + rest;
            }
            text.append((char) bytes[i]);
        }
        return "'" + text + rest + "'";
    }
}
