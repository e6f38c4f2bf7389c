package dev.tidewater.api;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/// Refuses the messages that Protobuf writes without complaint but does not read back: it puts `?` for half of a
/// surrogate pair, and its parser stops at 100 levels. Walking a message is slow, so most are cleared by their type or
/// their bytes.
record ProtobufLimits(boolean hasText, boolean isRecursive, boolean isExtendable) {
    static final ProtobufLimits NONE = new ProtobufLimits(false, false, false);
    private static final int MAX_DEPTH = 100;

    static ProtobufLimits of(Descriptor message) {
        Set<Descriptor> cleared = new HashSet<>();
        Set<Descriptor> reached = new HashSet<>();
        boolean isRecursive = visit(message, reached, cleared);
        boolean hasText = reached.stream()
                .flatMap(type -> type.getFields().stream())
                .anyMatch(field -> field.getJavaType() == FieldDescriptor.JavaType.STRING);
        return new ProtobufLimits(hasText, isRecursive, reached.stream().anyMatch(Descriptor::isExtendable));
    }

    /// Returns whether it meets a type that it is still inside of.
    private static boolean visit(Descriptor message, Set<Descriptor> reached, Set<Descriptor> left) {
        if (!reached.add(message)) {
            return !left.contains(message);
        }
        boolean isRecursive = false;
        for (FieldDescriptor field : message.getFields()) {
            if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
                isRecursive |= visit(field.getMessageType(), reached, left);
            }
        }
        left.add(message);
        return isRecursive;
    }

    void checkBeforeWriting(Message message) {
        if (isRecursive) {
            walk(message, 0);
        }
    }

    /// For bytes that the job reads back. The parser knows no extensions, so it would take them for unknown fields.
    void checkNoExtension(Object value) {
        if (isExtendable && value instanceof List<?> list) {
            list.forEach(this::checkNoExtension);
        } else if (isExtendable && value instanceof Message message) {
            message.getAllFields().forEach((field, inner) -> {
                if (field.isExtension()) {
                    throw new IllegalArgumentException(
                            "the extension %s would not come back: keep it in a field, or store the message's bytes and parse them with its registry"
                                    .formatted(field.getFullName()));
                }
                checkNoExtension(inner);
            });
        }
    }

    void checkWritten(Message message, byte[] bytes, int offset, int length) {
        if (hasText && !isRecursive) {
            for (int i = offset; i < offset + length; i++) {
                if (bytes[i] == '?') {
                    walk(message, 0);
                    return;
                }
            }
        }
    }

    private static void walk(Object value, int depth) {
        switch (value) {
            case String text -> PlainCodecs.checkWhole(text);
            case List<?> list -> list.forEach(element -> walk(element, depth));
            case Message message -> {
                if (depth > MAX_DEPTH) {
                    throw Nesting.tooDeep(MAX_DEPTH);
                }
                for (Object field : message.getAllFields().values()) {
                    walk(field, depth + 1);
                }
            }
            default -> {}
        }
    }
}
