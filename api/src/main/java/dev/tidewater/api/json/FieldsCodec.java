package dev.tidewater.api.json;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Form;
import dev.tidewater.api.Use;
import dev.tidewater.api.fields.Fields;
import java.util.function.Function;

/// What a [JsonCodec] is in state and between stages.
///
/// @param forOther gives the class's codec for any use
record FieldsCodec<T>(Fields fields, Function<Use, Codec<T>> forOther) implements Codec<T> {
    @Override
    public String type() {
        return storedForm().toString();
    }

    @Override
    public Form storedForm() {
        return fields.form();
    }

    @Override
    public Codec<T> forUse(Use use) {
        return forOther.apply(use);
    }

    @Override
    public void encode(T value, ByteWriter out) {
        fields.write(value, out);
    }

    @Override
    @SuppressWarnings("unchecked") // The class may be primitive, which cannot cast.
    public T decode(byte[] bytes, int offset, int length) {
        return (T) fields.read(bytes, offset, length);
    }
}
