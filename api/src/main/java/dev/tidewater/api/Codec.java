package dev.tidewater.api;

/// Turns values into bytes and back. Threads share a codec, and equal values must give equal bytes.
public interface Codec<T> {
    /// Names the stored form. A new version of a job may take over state only where this is unchanged.
    String type();

    void encode(T value, ByteWriter out);

    /// Reads one value and keeps no reference to `bytes`. Any exception makes the record a reject.
    T decode(byte[] bytes, int offset, int length);
}
