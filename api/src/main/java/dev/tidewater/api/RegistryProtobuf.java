package dev.tidewater.api;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import dev.tidewater.internal.registry.SchemaText;
import java.io.IOException;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// A Protobuf schema is a whole file, so the id is followed by the way to one of its messages: a count, and an index
/// for
/// each level, all as zigzag varints. A count of 0 stands for the first message. The fields need no schema, which
/// therefore only shows whether the message is the job's.
record RegistryProtobuf<T>(Descriptor message) implements RegistryFormat<T> {
    /// Registries take a compiled file, in Base64, in place of its source.
    @Override
    public SchemaText schema() {
        Map<String, SchemaText.File> files = new LinkedHashMap<>();
        addWithImports(message.getFile(), files);
        return new SchemaText(type(), List.copyOf(files.values()));
    }

    /// Every registry has Google's own files.
    private static void addWithImports(FileDescriptor file, Map<String, SchemaText.File> files) {
        if (files.containsKey(file.getName())) {
            return;
        }
        List<FileDescriptor> imports = file.getDependencies().stream()
                .filter(imported -> !imported.getName().startsWith("google/protobuf/"))
                .toList();
        imports.forEach(imported -> addWithImports(imported, files));
        String text = Base64.getEncoder().encodeToString(file.toProto().toByteArray());
        files.put(
                file.getName(),
                new SchemaText.File(
                        file.getName(),
                        text,
                        imports.stream().map(FileDescriptor::getName).toList()));
    }

    @Override
    public String type() {
        return SchemaText.PROTOBUF;
    }

    @Override
    public void writePrefix(ByteWriter out) {
        if (message.getContainingType() == null && message.getIndex() == 0) {
            out.putByte(0);
        } else {
            writeWay(message, 1, out);
        }
    }

    private static void writeWay(Descriptor to, int levels, ByteWriter out) {
        Descriptor outer = to.getContainingType();
        if (outer == null) {
            out.putVarint(CodedOutputStream.encodeZigZag32(levels));
        } else {
            writeWay(outer, levels + 1, out);
        }
        out.putVarint(CodedOutputStream.encodeZigZag32(to.getIndex()));
    }

    @Override
    public Reader<T> readerOf(SchemaText written, Codec<T> codec) {
        ProtoOutline file = ProtoOutline.of(written.main().text());
        return (bytes, offset, length) -> {
            if (length > 0 && bytes[offset] == 0) {
                checkName(file.inner(0));
                return codec.decode(bytes, offset + 1, length - 1);
            }
            CodedInputStream way = CodedInputStream.newInstance(bytes, offset, length);
            checkName(follow(way, file));
            return codec.decode(bytes, offset + way.getTotalBytesRead(), length - way.getTotalBytesRead());
        };
    }

    private static ProtoOutline follow(CodedInputStream way, ProtoOutline file) {
        try {
            ProtoOutline reached = file;
            for (int levels = way.readSInt32(); levels > 0; levels--) {
                reached = reached.inner(way.readSInt32());
            }
            return reached;
        } catch (IOException e) {
            throw new IllegalArgumentException("it does not say which message of its schema it is", e);
        }
    }

    private void checkName(ProtoOutline found) {
        if (!found.name().equals(message.getName())) {
            throw new IllegalArgumentException(
                    "it is the message '%s' of its schema, and no %s".formatted(found.name(), message.getName()));
        }
    }
}
