package dev.tidewater.core.log;

import static java.nio.charset.StandardCharsets.UTF_8;

/// A record header to be written. Its value can be pointed elsewhere between appends.
public final class Header {
    private final byte[] name;
    private final Slice value;

    public Header(String name, Slice value) {
        this.name = name.getBytes(UTF_8);
        this.value = value;
    }

    /// In UTF-8. Not to be changed.
    public byte[] name() {
        return name;
    }

    public Slice value() {
        return value;
    }
}
