package dev.tidewater.api;

import dev.tidewater.internal.registry.SchemaText;

/// What [RegistryCodec] needs of Avro or Protobuf.
interface RegistryFormat<T> {
    /// Reads all that follows a record's id.
    interface Reader<T> {
        T read(byte[] bytes, int offset, int length);
    }

    /// The schema that its codec writes.
    SchemaText schema();

    /// One of [SchemaText]'s types.
    String type();

    /// Writes what lies between the id and the value.
    default void writePrefix(ByteWriter out) {}

    /// Reads the records that were written with a schema of its type.
    ///
    /// @param codec its codec, as it is used for a topic
    /// @throws IllegalArgumentException if no such record can be read
    Reader<T> readerOf(SchemaText written, Codec<T> codec);

    static <T> RegistryFormat<T> of(Codec<T> codec) {
        return switch (codec) {
            case AvroCodec<T> avro -> new RegistryAvro<>(avro.schema());
            case ProtobufCodec<?> protobuf -> new RegistryProtobuf<>(protobuf.message());
            case ProtobufRecordCodec<T> protobuf -> new RegistryProtobuf<>(protobuf.message());
            default ->
                throw new IllegalArgumentException(
                        "Codecs.registry takes a codec from Codecs.avro or Codecs.protobuf, and not " + codec.type()
                                + ". Put any other, such as Codecs.mapped, around it");
        };
    }
}
