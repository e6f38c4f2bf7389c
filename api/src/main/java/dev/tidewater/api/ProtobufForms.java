package dev.tidewater.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/// Describes a Protobuf message by its fields' numbers and types, so that fields may be added and renamed.
final class ProtobufForms {
    private final Set<Descriptor> seen = new HashSet<>();

    private ProtobufForms() {}

    /// @param fields those of the message that the codec keeps
    static Form of(Descriptor message, List<FieldDescriptor> fields) {
        return Form.around(
                "protobuf " + message.getFullName(),
                new Form(Form.MESSAGE, new ProtobufForms().partsOf(fields), null, List.of()));
    }

    private Map<String, Form.Part> partsOf(List<FieldDescriptor> fields) {
        Map<String, Form.Part> parts = new TreeMap<>();
        for (FieldDescriptor field : fields) {
            Form.Addition addition = field.isRequired()
                    ? Form.Addition.NOWHERE
                    : field.getRealContainingOneof() == null ? Form.Addition.ANYWHERE : Form.Addition.WITHIN_A_STAGE;
            parts.put(Form.fieldOf(field.getNumber()), new Form.Part(field.getName(), formOf(field), addition));
        }
        return parts;
    }

    private Form formOf(FieldDescriptor field) {
        Form form = switch (field.getJavaType()) {
            case MESSAGE -> formOf(field.getMessageType());
            case ENUM -> formOf(field.getEnumType());
            default -> Form.of(field.getType().name().toLowerCase(Locale.ROOT));
        };
        if (field.getType() == FieldDescriptor.Type.GROUP) {
            form = Form.around("group", form);
        }
        // These decide whether a 0 is written, and how a list is.
        if (field.isPacked()) {
            form = Form.around("packed", form);
        } else if (field.hasPresence() && field.getJavaType() != FieldDescriptor.JavaType.MESSAGE) {
            form = Form.around("with presence", form);
        }
        OneofDescriptor oneof = field.getRealContainingOneof();
        if (field.isRepeated() || field.isRequired()) {
            form = Form.around(field.isMapField() ? "map" : field.isRepeated() ? "repeated" : "required", form);
        } else if (oneof != null) {
            form = Form.around("oneof " + oneof.getName(), form);
        }
        return field.hasDefaultValue() ? Form.around("by default " + defaultOf(field), form) : form;
    }

    private static Object defaultOf(FieldDescriptor field) {
        return switch (field.getDefaultValue()) {
            case ByteString bytes -> HexFormat.of().formatHex(bytes.toByteArray());
            case EnumValueDescriptor constant -> constant.getNumber();
            case Object other -> other;
        };
    }

    private Form formOf(Descriptor message) {
        String id = "protobuf." + message.getFullName();
        return seen.add(message) ? Form.named(id, Form.MESSAGE, partsOf(message.getFields())) : Form.repeat(id);
    }

    /// A field that is absent reads as the first constant.
    private static Form formOf(EnumDescriptor type) {
        Map<String, Form.Part> parts = new TreeMap<>();
        for (EnumValueDescriptor constant : type.getValues()) {
            parts.putIfAbsent(
                    "number " + constant.getNumber(),
                    new Form.Part(constant.getName(), Form.of(""), Form.Addition.WITHIN_A_STAGE));
        }
        return new Form("enum from " + type.getValues().getFirst().getNumber(), parts, null, List.of());
    }
}
