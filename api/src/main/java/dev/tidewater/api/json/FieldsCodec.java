package dev.tidewater.api.json;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Form;
import dev.tidewater.api.Use;
import dev.tidewater.api.fields.Fields;
import dev.tidewater.internal.graph.StoredJson;
import java.io.IOException;
import java.util.function.Function;

/// What a [JsonCodec] is in state and between stages. A job that Tidewater 0.1.0 created has JSON there, which this
/// reads too. The next put stores the value's fields.
///
/// @param hasDefaults whether a field that such JSON lacks is read as its [dev.tidewater.api.Default]
/// @param forOther gives the class's codec for any use
record FieldsCodec<T>(Class<T> valueClass, Fields fields, boolean hasDefaults, Function<Use, Codec<T>> forOther)
        implements Codec<T> {
    @Override
    public String type() {
        return storedForm().toString();
    }

    @Override
    public Form storedForm() {
        return StoredJson.isAsked() ? JsonForms.ofFirstRelease(valueClass, Use.STORED, hasDefaults) : fields.form();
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
        // Fields begin with 0 or 1, and JSON never does.
        if (length == 0 || bytes[offset] <= 1) {
            return (T) fields.read(bytes, offset, length);
        }
        try {
            return requireNonNull(
                    (hasDefaults ? Mappers.FIRST_WITH_DEFAULTS : Mappers.FIRST)
                            .get(valueClass)
                            .readValue(bytes, offset, length, valueClass),
                    "the stored JSON is null");
        } catch (IOException e) {
            throw new IllegalArgumentException("these bytes are no stored value: " + JsonReasons.of(e), e);
        }
    }
}
