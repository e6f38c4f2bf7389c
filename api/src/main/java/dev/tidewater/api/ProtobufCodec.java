package dev.tidewater.api;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.io.UncheckedIOException;

/// Standard Protobuf, with map entries in order. The type is the message's name, so fields may be added to it.
record ProtobufCodec<T extends Message>(String type, Parser<T> parser) implements Codec<T> {
    ProtobufCodec(T prototype) {
        this(
                "protobuf<" + prototype.getDescriptorForType().getFullName() + ">",
                Flow.erase(prototype.getParserForType()));
    }

    @Override
    public void encode(T value, ByteWriter out) {
        int size = value.getSerializedSize();
        int at = out.reserve(size);
        CodedOutputStream stream = CodedOutputStream.newInstance(out.array(), at, size);
        stream.useDeterministicSerialization();
        try {
            value.writeTo(stream);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public T decode(byte[] bytes, int offset, int length) {
        try {
            return parser.parseFrom(bytes, offset, length);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("not a " + type + ": " + e.getMessage(), e);
        }
    }
}
