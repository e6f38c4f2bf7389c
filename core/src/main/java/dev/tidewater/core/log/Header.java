package dev.tidewater.core.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.Headers;
import dev.tidewater.internal.graph.Envelope;
import java.util.ArrayList;
import java.util.List;

/// A record header to be written. Its value can be pointed elsewhere between appends.
public final class Header {
    static final byte[] ENVELOPE = Envelope.HEADER.getBytes(UTF_8);

    private final byte[] name;
    private final Slice value;

    public Header(String name, Slice value) {
        this.name = name.getBytes(UTF_8);
        this.value = value;
    }

    /// Those that [Headers#CODEC] has written, and then some more.
    public static Header[] unpack(Slice packed, Header... more) {
        List<Header> all = new ArrayList<>();
        Headers.CODEC
                .decode(packed.array(), packed.offset(), packed.length())
                .forEach((name, value) -> all.add(new Header(name, Slice.of(value))));
        all.addAll(List.of(more));
        return all.toArray(Header[]::new);
    }

    /// In UTF-8. Not to be changed.
    public byte[] name() {
        return name;
    }

    public Slice value() {
        return value;
    }
}
