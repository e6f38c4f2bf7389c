package dev.tidewater.api;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.tidewater.internal.graph.KeepsUnknownFields;
import dev.tidewater.internal.graph.Rules;
import java.io.IOException;
import java.io.UncheckedIOException;

/// Standard Protobuf, with map entries in order.
///
/// @param rules the number of its [Rules]
/// @param isReadBack whether it refuses what its own parser would not give back
record ProtobufCodec<T extends Message>(
        Descriptor message, Parser<T> parser, int rules, ProtobufLimits limits, boolean isReadBack)
        implements Codec<T>, KeepsUnknownFields {
    ProtobufCodec(T prototype) {
        this(prototype, Rules.ofCaller());
    }

    private ProtobufCodec(T prototype, int rules) {
        this(
                prototype.getDescriptorForType(),
                Erasure.erase(prototype.getParserForType()),
                rules,
                rules == Rules.FIRST ? ProtobufLimits.NONE : ProtobufLimits.of(prototype.getDescriptorForType()),
                false);
    }

    @Override
    public Codec<T> forUse(Use use) {
        boolean isOwn = use == Use.STORED || use == Use.KEY;
        return new ProtobufCodec<>(message, parser, rules, limits, isOwn && rules >= Rules.FOURTH);
    }

    @Override
    public String type() {
        return "protobuf<" + message.getFullName() + ">";
    }

    @Override
    public Form storedForm() {
        return ProtobufForms.of(message, message.getFields());
    }

    @Override
    public void encode(T value, ByteWriter out) {
        limits.checkBeforeWriting(value);
        if (isReadBack) {
            limits.checkNoExtension(value);
            if (!value.isInitialized()) {
                throw new IllegalArgumentException(
                        "the message could not be read again, since it lacks " + value.getInitializationErrorString());
            }
        }
        int size = value.getSerializedSize();
        int at = out.reserve(size);
        CodedOutputStream stream = CodedOutputStream.newInstance(out.array(), at, size);
        stream.useDeterministicSerialization();
        try {
            value.writeTo(stream);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        limits.checkWritten(value, out.array(), at, size);
    }

    @Override
    public T decode(byte[] bytes, int offset, int length) {
        try {
            return parser.parseFrom(
                    bytes, offset, rules >= Rules.SIXTH ? ProtobufKeys.plainLength(bytes, offset, length) : length);
        } catch (InvalidProtocolBufferException e) {
            String reason = "not a " + type() + ": " + e.getMessage();
            throw Unreadable.because(reason, e, bytes, offset, length);
        }
    }
}
