package dev.tidewater.api;

import dev.tidewater.internal.registry.Schemas;
import dev.tidewater.internal.registry.SinkSchema;
import org.jspecify.annotations.Nullable;

/// What [Codecs#registry] gives. It reads and writes nothing itself, but becomes a [FramedCodec] in a topic, and its
/// plain codec anywhere else.
///
/// @param subject null for that of its sink
record RegistryCodec<T>(
        Codec<T> plain, RegistryFormat<T> format, @Nullable String subject) implements Codec<T> {
    @Override
    public String type() {
        return plain.type();
    }

    @Override
    public Form storedForm() {
        return plain.storedForm();
    }

    @Override
    public Codec<T> forUse(Use use) {
        Schemas schemas = Schemas.defining();
        String usual = Schemas.subject();
        if (schemas != null && use == Use.SOURCE) {
            schemas.noteReader();
            return new FramedCodec<>(this, use, schemas, null);
        }
        if (schemas != null && usual != null && use != Use.STORED) {
            SinkSchema written = SinkSchema.of(subject == null ? usual : subject, format.schema());
            schemas.noteWriter(written);
            return new FramedCodec<>(this, use, schemas, written);
        }
        if (schemas != null && use == Use.KEY) {
            schemas.notePlainKeys();
        }
        return use == Use.KEY || use == Use.STORED ? plain.forUse(use) : this;
    }

    @Override
    public void encode(T value, ByteWriter out) {
        throw misused();
    }

    @Override
    public T decode(byte[] bytes, int offset, int length) {
        throw misused();
    }

    private static IllegalStateException misused() {
        return new IllegalStateException("Codecs.registry works only as the codec of a source, bridge, table or sink."
                + " A codec of your own around it has to pass forUse on");
    }
}
