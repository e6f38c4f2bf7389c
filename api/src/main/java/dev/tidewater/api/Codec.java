package dev.tidewater.api;

/// Turns values into bytes and back. Threads share a codec, and equal values must give equal bytes.
public interface Codec<T> {
    /// Names the stored form. Unless [#storedForm] says more, a new version of a job may take over state only where
    /// this is unchanged.
    String type();

    /// What an upgrade compares, and where a job's definition looks for flaws. A codec that is built on another should
    /// pass this on, and [#forUse] too, as [Codecs#mapped] does.
    default Form storedForm() {
        return Form.of(type());
    }

    /// The codec to use in one place in a job, which may write other bytes than this one.
    default Codec<T> forUse(Use use) {
        return this;
    }

    void encode(T value, ByteWriter out);

    /// Reads one value and keeps no reference to `bytes`. Any exception makes the record a reject.
    T decode(byte[] bytes, int offset, int length);

    /// Reads a value of state from bytes that it may keep and change, which spares a large value its copy. They are
    /// reused after the event or timer in hand, and changing them has no effect until the value is put back.
    /// It is called only for a function whose stream goes straight to sinks, or is [KeyedStream#unguarded] and
    /// leads to no value that is guarded.
    default T borrow(byte[] bytes, int offset, int length) {
        return decode(bytes, offset, length);
    }
}
